package io.shardfence.raft.context;

import io.shardfence.protocol.wire.DiskStatus;
import io.shardfence.protocol.wire.TokenRedemption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The random numbers that clean shutdowns left on this disk. Another group grants each token to one start only, so a
 * copy of the disk cannot use it again.
 */
public final class ShutdownTokens {
    private static final long HISTORY_MASK = 0xff_fffe;

    private final RandomGenerator random;
    private final Map<Long, TokenRedemption> redemptions = new TreeMap<>();

    /** Tokens of peers: those to ask about with the next requests, and those that a start has used. */
    private final Set<Long> queriedTokens = new TreeSet<>();

    private final Set<Long> usedTokens = new TreeSet<>();
    /** The history whose tokens can be granted, or 0 if those of any history can. */
    private long requiredHistoryId;

    public ShutdownTokens(RandomGenerator random) {
        this.random = random;
    }

    /** Returns the requests that the caller must send to the granting group. All but queries are repeated until their reply. */
    public List<TokenRedemption> takeRequests() {
        List<TokenRedemption> requests = Stream.concat(
                        redemptions.values().stream().filter(redemption -> !redemption.hasGranted()),
                        queriedTokens.stream()
                                .map(token ->
                                        createCancellation(token).setQuery(true).build()))
                .toList();
        queriedTokens.clear();
        return requests;
    }

    public void onReply(TokenRedemption reply) {
        if (reply.getQuery()) {
            usedTokens.add(reply.getToken());
        } else {
            redemptions.replace(
                    reply.getToken(), reply.toBuilder().clearGranted().build(), reply);
        }
    }

    /** Returns a server's token. It is odd, and contains a part of {@code historyId}. */
    public static long createServerToken(long historyId, long randomBits) {
        return (randomBits & ~HISTORY_MASK) | (historyId & HISTORY_MASK) | 1;
    }

    /** From now on, treats the tokens of all other histories as used, because their granting group has lost its record of them. */
    public void requireHistory(long historyId) {
        requiredHistoryId = historyId;
        redemptions.replaceAll((token, redemption) -> refuseIfForeign(redemption));
    }

    /** Returns whether a start is known to have used a peer's {@code token}, and otherwise asks. A cancellation is no use. */
    public boolean checkTokenUsed(long token) {
        boolean isUsed = usedTokens.contains(token);
        if (!isUsed) {
            queriedTokens.add(token);
        }
        return isUsed;
    }

    public void addStoredToken(long token) {
        if (token != 0 && !redemptions.containsKey(token)) {
            redemptions.put(
                    token,
                    refuseIfForeign(TokenRedemption.newBuilder()
                            .setToken(token)
                            .setStartId(random.nextLong())
                            .build()));
        }
    }

    /** Redeems a peer's {@code token}, and returns whether no start can use it any more. All cancellations share one start id. */
    public boolean cancelToken(long token) {
        redemptions.putIfAbsent(token, refuseIfForeign(createCancellation(token).build()));
        return getStatus(token) == DiskStatus.DISK_STATUS_TOKEN_GRANTED;
    }

    public DiskStatus getStatus(long token) {
        TokenRedemption redemption = redemptions.get(token);
        if (redemption == null) {
            return DiskStatus.DISK_STATUS_UNPROVED;
        } else if (!redemption.hasGranted()) {
            return DiskStatus.DISK_STATUS_TOKEN_PENDING;
        }
        return redemption.getGranted() ? DiskStatus.DISK_STATUS_TOKEN_GRANTED : DiskStatus.DISK_STATUS_TOKEN_USED;
    }

    private TokenRedemption refuseIfForeign(TokenRedemption redemption) {
        boolean isForeign = requiredHistoryId != 0 && ((redemption.getToken() ^ requiredHistoryId) & HISTORY_MASK) != 0;
        return isForeign && !redemption.hasGranted()
                ? redemption.toBuilder().setGranted(false).build()
                : redemption;
    }

    private static TokenRedemption.Builder createCancellation(long token) {
        return TokenRedemption.newBuilder().setToken(token).setStartId(token);
    }
}
