package io.shardfence.backup.repository;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.shardfence.protocol.wire.BlobReference;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Recently read parts and block indexes, which the chunks of one shard share. Thread-safe. */
final class BlobCache {
    private static final long MAX_BYTES = 8 << 20;

    final BlobReader reader;
    private final Object2ObjectLinkedOpenHashMap<BlobReference, MessageLite> messages =
            new Object2ObjectLinkedOpenHashMap<>();
    private long byteCount;

    BlobCache(BlobReader reader) {
        this.reader = reader;
    }

    @SuppressWarnings("unchecked") // A blob holds one type of message.
    <T extends MessageLite> T readBlob(BlobReference reference, Parser<T> parser) throws IOException {
        T message = (T) findMessage(reference);
        if (message == null) {
            message = reader.readBlob(reference, parser);
            addMessage(reference, message);
        }
        return message;
    }

    private synchronized @Nullable MessageLite findMessage(BlobReference reference) {
        return messages.getAndMoveToLast(reference);
    }

    private synchronized void addMessage(BlobReference reference, MessageLite message) {
        while (byteCount > MAX_BYTES) {
            byteCount -= messages.removeFirst().getSerializedSize();
        }
        if (messages.put(reference, message) == null) {
            byteCount += message.getSerializedSize();
        }
    }
}
