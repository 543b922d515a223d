package io.shardfence.fakes;

import io.shardfence.protocol.env.StoreReader;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** The immutable contents of a state store. Sharing structure makes snapshots, checkpoints and disk copies free. */
record StateImage(TreePMap<byte[], byte[]> entries) implements StoreReader {
    static final StateImage EMPTY = new StateImage(TreePMap.<byte[], byte[]>empty(Arrays::compareUnsigned));

    @Override
    public byte @Nullable [] get(byte[] key) {
        return entries.get(key);
    }

    @Override
    public void scan(byte[] start, byte[] end, Visitor visitor) {
        Map.Entry<byte[], byte[]> entry = entries.ceilingEntry(start);
        while (entry != null
                && Arrays.compareUnsigned(entry.getKey(), end) < 0
                && visitor.visit(entry.getKey(), entry.getValue())) {
            entry = entries.higherEntry(entry.getKey());
        }
    }
}
