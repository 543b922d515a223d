package io.shardfence.raft;

import io.shardfence.protocol.wire.DiskStatus;
import io.shardfence.protocol.wire.TokenRedemption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * The random numbers that clean shutdowns left on this disk. The coordinator grants each token to one start only, so a
 * copy of the disk cannot use it again.
 */
public final class ShutdownTokens {
    private final RandomGenerator random;
    private final Map<Long, TokenRedemption> redemptions = new TreeMap<>();

    ShutdownTokens(RandomGenerator random) {
        this.random = random;
    }

    /** Returns the requests that the caller must send to the coordinator, until it replies. */
    public List<TokenRedemption> listRequests() {
        return redemptions.values().stream()
                .filter(redemption -> !redemption.hasGranted())
                .toList();
    }

    public void onReply(TokenRedemption reply) {
        redemptions.replace(reply.getToken(), reply.toBuilder().clearGranted().build(), reply);
    }

    void addStoredToken(long token) {
        if (token != 0 && !redemptions.containsKey(token)) {
            redemptions.put(
                    token,
                    TokenRedemption.newBuilder()
                            .setToken(token)
                            .setStartId(random.nextLong())
                            .build());
        }
    }

    /** Redeems a peer's {@code token}, and returns whether no start can use it any more. All cancellations share one start id. */
    boolean cancelToken(long token) {
        redemptions.putIfAbsent(
                token,
                TokenRedemption.newBuilder().setToken(token).setStartId(token).build());
        return getStatus(token) == DiskStatus.DISK_STATUS_TOKEN_GRANTED;
    }

    DiskStatus getStatus(long token) {
        TokenRedemption redemption = redemptions.get(token);
        if (redemption == null) {
            return DiskStatus.DISK_STATUS_UNPROVED;
        } else if (!redemption.hasGranted()) {
            return DiskStatus.DISK_STATUS_TOKEN_PENDING;
        }
        return redemption.getGranted() ? DiskStatus.DISK_STATUS_TOKEN_GRANTED : DiskStatus.DISK_STATUS_TOKEN_USED;
    }
}
