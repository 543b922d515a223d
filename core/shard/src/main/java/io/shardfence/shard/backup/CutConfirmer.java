package io.shardfence.shard.backup;

import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.CutPageRequest;
import io.shardfence.protocol.wire.Dispute;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ScrubDigest;
import io.shardfence.protocol.wire.ScrubMessage;
import io.shardfence.raft.Replica;
import io.shardfence.shard.context.ServerContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Has another voter read the same page of a backup's cut, because no checksum shows a row that is missing or outdated here.
 * See journal/decisions/backup-confirmation.md. */
final class CutConfirmer {
    private static final long RESEND_INTERVAL_MS = 200;
    private static final long ANSWER_TIMEOUT_MS = 10_000;
    /** For this long, a voter that was silent or lacked the cut is asked only if no other has answered. */
    private static final long EXCLUSION_MS = 60_000;

    private final ServerContext server;
    private final int shard;
    private final Replica replica;
    private final IntSupplier ownOrigin;
    private final Consumer<Dispute> mismatchListener;
    private final Map<Long, Confirmation> confirmationsById = new TreeMap<>();
    /** The voters that were rebuilt from this replica or from its source, and so have its faults. */
    private final Map<Integer, Boolean> sharesOriginByNode = new TreeMap<>();

    private final Map<Integer, Long> exclusionEndMsByNode = new TreeMap<>();

    enum Verdict {
        CONFIRMED,
        /** No other voter is alive, as far as this replica can tell. */
        SOLE_REPLICA,
        /** Another voter is alive, but was silent or lacks the cut. */
        UNCONFIRMED,
        /** A voter has other rows, and no independent one has these. */
        MISMATCH
    }

    CutConfirmer(
            ServerContext server,
            int shard,
            Replica replica,
            IntSupplier ownOrigin,
            Consumer<Dispute> mismatchListener) {
        this.server = server;
        this.shard = shard;
        this.replica = replica;
        this.ownOrigin = ownOrigin;
        this.mismatchListener = mismatchListener;
    }

    /** The other voter reads while this replica does. */
    Confirmation beginConfirmation(CutPageRequest request) {
        Confirmation confirmation = new Confirmation(request);
        confirmationsById.put(confirmation.id, confirmation);
        confirmation.askNextVoter();
        return confirmation;
    }

    /** Returns whether the shard is meant to have other replicas, so that the lack of a confirmation is worth reporting. */
    boolean hasOtherVoters() {
        return replica.getVoters().size() > 1;
    }

    void onAnswer(int node, ScrubMessage answer) {
        Confirmation confirmation = confirmationsById.get(answer.getIndex());
        if (confirmation != null && confirmation.askedNode == node) {
            confirmation.onAnswer(answer);
        }
    }

    /** No callback runs afterwards. */
    void close() {
        confirmationsById.values().forEach(confirmation -> confirmation.timer.cancel());
        confirmationsById.clear();
    }

    /** The comparison of one page. */
    final class Confirmation {
        private final long id = server.env().random().nextLong();
        private final CutPageRequest request;
        private final List<Integer> askedNodes = new ArrayList<>();
        /** The digests of the voters that have answered. */
        private final Map<Integer, ScrubDigest> digestsByNode = new TreeMap<>();

        private Scheduler.Cancellable timer = () -> {};
        private Consumer<Verdict> onVerdict = verdict -> {};
        private @Nullable ScrubDigest ownDigest;
        /** 0 while no answer is awaited. */
        private int askedNode;

        private long deadlineMs;

        private Confirmation(CutPageRequest request) {
            this.request = request;
        }

        /** {@code listener} may run within the call. */
        void awaitVerdict(ScrubDigest digest, Consumer<Verdict> listener) {
            ownDigest = digest;
            onVerdict = listener;
            decideIfAnswered();
        }

        private boolean askNextVoter() {
            long nowMs = server.getNowMs();
            askedNode = listLiveVoters()
                    .filter(node -> !askedNodes.contains(node) && (digestsByNode.isEmpty() || !isExcluded(node)))
                    .min(Comparator.comparing(this::isExcluded)
                            .thenComparing(this::sharesOrigin)
                            .thenComparing(this::getRingDistance))
                    .orElse(0);
            if (askedNode != 0) {
                askedNodes.add(askedNode);
                deadlineMs = nowMs + ANSWER_TIMEOUT_MS;
                sendRequest();
            }
            return askedNode != 0;
        }

        private void sendRequest() {
            ScrubMessage.Builder message =
                    ScrubMessage.newBuilder().setShard(shard).setIndex(id).setCutPage(request);
            server.send(askedNode, Lane.DATA, Envelope.newBuilder().setScrub(message));
            timer = server.env().scheduler().schedule(RESEND_INTERVAL_MS, () -> {
                if (replica.isAlive(askedNode) && server.getNowMs() < deadlineMs) {
                    sendRequest();
                } else {
                    onAnswer(ScrubMessage.getDefaultInstance());
                }
            });
        }

        private void onAnswer(ScrubMessage answer) {
            timer.cancel();
            if (answer.hasDigest()) {
                digestsByNode.put(askedNode, answer.getDigest());
                sharesOriginByNode.put(askedNode, answer.getOriginNode() == ownOrigin.getAsInt());
            } else {
                exclusionEndMsByNode.put(askedNode, server.getNowMs() + EXCLUSION_MS);
            }
            askedNode = 0;
            decideIfAnswered();
        }

        private void decideIfAnswered() {
            ScrubDigest digest = ownDigest;
            if (digest == null || askedNode != 0) {
                return;
            }
            boolean isConfirmed = digestsByNode.entrySet().stream()
                    .anyMatch(answer -> answer.getValue().equals(digest) && !sharesOrigin(answer.getKey()));
            if (!isConfirmed && askNextVoter()) {
                return;
            }
            confirmationsById.remove(id);
            boolean hasMismatch = !digestsByNode.values().stream().allMatch(digest::equals);
            if (hasMismatch) {
                reportMismatch(digest);
            }
            if (digestsByNode.isEmpty()) {
                onVerdict.accept(listLiveVoters().findAny().isPresent() ? Verdict.UNCONFIRMED : Verdict.SOLE_REPLICA);
            } else {
                onVerdict.accept(isConfirmed || !hasMismatch ? Verdict.CONFIRMED : Verdict.MISMATCH);
            }
        }

        private void reportMismatch(ScrubDigest digest) {
            mismatchListener.accept(Disputes.createRange(
                    request.getFrom().getPosition(),
                    digest.hasNext() ? digest.getNext().getPosition() : -1));
        }

        private Stream<Integer> listLiveVoters() {
            return replica.getVoters().stream()
                    .filter(node -> node != server.env().nodeId() && replica.isAlive(node));
        }

        /** Each voter prefers another confirmer, so that the servers share the second reads as they share the uploads. */
        private long getRingDistance(int node) {
            return Integer.toUnsignedLong(node - server.env().nodeId());
        }

        private boolean isExcluded(int node) {
            return server.getNowMs() < exclusionEndMsByNode.getOrDefault(node, Long.MIN_VALUE);
        }

        private boolean sharesOrigin(int node) {
            return sharesOriginByNode.getOrDefault(node, false);
        }
    }
}
