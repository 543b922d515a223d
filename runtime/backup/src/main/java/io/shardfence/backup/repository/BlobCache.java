package io.shardfence.backup.repository;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.shardfence.protocol.wire.BlobReference;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.io.IOException;

/** One thread's recently read messages. Neighbouring chunks share blocks, and chunks of one shard share indexes. */
final class BlobCache {
    private static final long MAX_BYTES = 8 << 20;

    private final Repository repository;
    private final Object2ObjectLinkedOpenHashMap<BlobReference, MessageLite> messages =
            new Object2ObjectLinkedOpenHashMap<>();
    private long byteCount;

    BlobCache(Repository repository) {
        this.repository = repository;
    }

    @SuppressWarnings("unchecked") // A blob holds one type of message.
    <T extends MessageLite> T readBlob(BlobReference reference, Parser<T> parser) throws IOException {
        T message = (T) messages.getAndMoveToLast(reference);
        if (message == null) {
            while (byteCount > MAX_BYTES) {
                byteCount -= messages.removeFirst().getSerializedSize();
            }
            message = repository.readBlob(reference, parser);
            messages.put(reference, message);
            byteCount += message.getSerializedSize();
        }
        return message;
    }
}
