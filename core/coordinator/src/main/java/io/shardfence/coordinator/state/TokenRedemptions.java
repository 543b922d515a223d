package io.shardfence.coordinator.state;

import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.TokenRedemption;
import java.nio.ByteBuffer;

/** Grants each server's shutdown token to the first start that presents it. */
final class TokenRedemptions {
    private TokenRedemptions() {}

    static boolean redeemToken(KeyValueStore store, TokenRedemption request) {
        byte[] key = StoreKeys.SHUTDOWN_TOKEN.createKey(request.getToken());
        byte[] startId = store.get(key);
        if (startId == null) {
            store.put(
                    key,
                    ByteBuffer.allocate(Long.BYTES)
                            .putLong(request.getStartId())
                            .array());
        }
        return startId == null || ByteBuffer.wrap(startId).getLong() == request.getStartId();
    }
}
