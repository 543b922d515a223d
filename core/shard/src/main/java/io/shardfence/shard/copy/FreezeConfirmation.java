package io.shardfence.shard.copy;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.ChangeHash;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ExportReply;
import io.shardfence.protocol.wire.ExportRequest;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.raft.Replica;
import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.state.Copy;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * Has a second replica of the donor confirm the leader's {@link ChangeHash} of a frozen copy, before the leader issues its
 * receipt. It runs beside the last batch and the Prepare, and asks all followers, so that a slow one does not prolong the freeze.
 */
final class FreezeConfirmation {
    private static final long POLL_INTERVAL_MS = 50;

    private final ServerContext server;
    private final Replica replica;
    private final Copy copy;
    private final IntSupplier ownOrigin;
    /** The followers' answers for {@link #hash}, by node. */
    private final Map<Integer, ExportReply> answers = new TreeMap<>();

    private ChangeHash hash = ChangeHash.getDefaultInstance();
    /** All replicas have the initial hash, because they have applied only writes that depend on no row. */
    private Verdict verdict = Verdict.CONFIRMED;

    private long pollTimeMs;

    enum Verdict {
        PENDING,
        CONFIRMED,
        REFUTED
    }

    FreezeConfirmation(ServerContext server, Replica replica, Copy copy, IntSupplier ownOrigin) {
        this.server = server;
        this.replica = replica;
        this.copy = copy;
        this.ownOrigin = ownOrigin;
    }

    /** Returns the verdict on the copy's present hash. */
    Verdict getVerdict() {
        return hash.equals(copy.getChangeHash()) ? verdict : Verdict.PENDING;
    }

    /** Asks the followers that have not answered, and returns whether this call has reached the verdict. */
    boolean advanceConfirmation() {
        if (!copy.isFrozen() || getVerdict() != Verdict.PENDING) {
            return false;
        }
        if (!hash.equals(copy.getChangeHash())) {
            hash = copy.getChangeHash();
            answers.clear();
            pollTimeMs = Long.MIN_VALUE;
        }
        List<Integer> awaitedNodes =
                streamLiveFollowers().filter(node -> !answers.containsKey(node)).toList();
        verdict = computeVerdict(!awaitedNodes.isEmpty());
        if (verdict == Verdict.PENDING && server.getNowMs() >= pollTimeMs) {
            pollTimeMs = server.getNowMs() + POLL_INTERVAL_MS;
            replica.announceCommitIndex();
            awaitedNodes.forEach(node -> sendRequest(node, hash.getLastEntry().getIndex()));
        }
        return verdict != Verdict.PENDING;
    }

    /** Followers collect entries before they apply them. This has them apply that backlog while the freeze is not yet in force. */
    void onFreezeProposed() {
        if (!copy.isFrozen() && getVerdict() == Verdict.PENDING) {
            streamLiveFollowers().forEach(node -> sendRequest(node, replica.getLastLogIndex()));
        }
    }

    void onReply(int node, ExportReply reply) {
        if (reply.getChangeHash().getLastEntry().equals(hash.getLastEntry())) {
            answers.put(node, reply);
        }
    }

    /** As in a scan, a replica of the leader's origin counts only if no other is live, and a sole live replica needs none. */
    private Verdict computeVerdict(boolean awaitsAnswer) {
        if (answers.values().stream()
                .anyMatch(answer -> isEqual(answer) && answer.getOriginNode() != ownOrigin.getAsInt())) {
            return Verdict.CONFIRMED;
        } else if (awaitsAnswer) {
            return Verdict.PENDING;
        }
        return answers.values().stream().allMatch(this::isEqual) ? Verdict.CONFIRMED : Verdict.REFUTED;
    }

    private boolean isEqual(ExportReply answer) {
        return answer.getChangeHash().equals(hash);
    }

    private Stream<Integer> streamLiveFollowers() {
        return replica.describeMembers().stream()
                .filter(ConfirmerSelector::isLive)
                .map(MemberHealth::getNode)
                .filter(node -> node != server.env().nodeId());
    }

    private void sendRequest(int node, long index) {
        server.send(
                node,
                Lane.DATA,
                Envelope.newBuilder()
                        .setExportRequest(ExportRequest.newBuilder()
                                .setShard(copy.getDirective().getDonor())
                                .setHashedCopyId(copy.getId())
                                .setIndex(index)));
    }
}
