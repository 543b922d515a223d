package io.shardfence.protocol;

import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.TokenRedemption;
import java.nio.ByteBuffer;
import java.util.function.LongFunction;

/** Grants each shutdown token to the first start that presents it. {@code keyEncoder} returns a token's key in {@code store}. */
public record TokenRedemptions(KeyValueStore store, LongFunction<byte[]> keyEncoder) {
    /** Only an applied entry may call it. */
    public boolean redeemToken(TokenRedemption request) {
        if (isUsedByAnotherStart(request)) {
            return false;
        }
        store.put(
                keyEncoder.apply(request.getToken()),
                ByteBuffer.allocate(Long.BYTES).putLong(request.getStartId()).array());
        return true;
    }

    public boolean isUsedByAnotherStart(TokenRedemption request) {
        byte[] startId = store.get(keyEncoder.apply(request.getToken()));
        return startId != null && ByteBuffer.wrap(startId).getLong() != request.getStartId();
    }
}
