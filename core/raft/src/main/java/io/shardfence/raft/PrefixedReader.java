package io.shardfence.raft;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StoreReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the keys under a prefix, without that prefix. */
class PrefixedReader implements StoreReader {
    final byte[] prefix;
    private final StoreReader reader;

    PrefixedReader(StoreReader reader, byte[] prefix) {
        this.reader = reader;
        this.prefix = prefix;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return reader.get(addPrefix(key));
    }

    @Override
    public void scan(byte[] start, byte[] end, Visitor visitor) {
        reader.scan(addPrefix(start), addPrefix(end), (key, value) -> visitor.visit(removePrefix(key), value));
    }

    final byte[] addPrefix(byte[] key) {
        byte[] prefixed = Arrays.copyOf(prefix, prefix.length + key.length);
        System.arraycopy(key, 0, prefixed, prefix.length, key.length);
        return prefixed;
    }

    final KeyRange addPrefix(KeyRange range) {
        return new KeyRange(addPrefix(range.start()), addPrefix(range.end()));
    }

    final byte[] removePrefix(byte[] key) {
        return Arrays.copyOfRange(key, prefix.length, key.length);
    }
}
