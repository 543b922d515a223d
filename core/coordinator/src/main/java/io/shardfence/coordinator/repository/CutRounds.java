package io.shardfence.coordinator.repository;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.BackupReply;
import io.shardfence.protocol.wire.CutAction;
import io.shardfence.protocol.wire.JobCall;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.TakeCut;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * One attempt to cut every shard at one instant, as in cut.pml. It asks for confirmations only after every shard has cut, so if no shard
 * has changed since its cut, all were unchanged at the moment between the two rounds. Each round sends one message to each server.
 */
final class CutRounds {
    /** A follower that is slower can neither upload nor confirm, but the cut does not need it. */
    private static final long FOLLOWER_TIMEOUT_MS = 300;

    private static final long LEADER_TIMEOUT_MS = 1_000;
    private static final long RETRY_DELAY_MS = 10;
    private static final long MAX_RETRY_DELAY_MS = 500;
    private static final int BYTES_PER_ENTRY_ID = 2 * Long.BYTES;

    private final CallScope scope;
    private final TakeCut request;
    private final ByteBuffer predecessorCuts;
    private final int shardCount;
    private final long deadlineMs;
    private final Consumer<Result> callback;
    private final ByteBuffer cutIndexes;
    /** Only a leader reports a dispute, and the last reply before the timeout may be a follower's. */
    private final Map<Integer, ResultCode> disputesByShard = new TreeMap<>();

    private Runnable onRoundEnd = () -> {};
    private int pendingCount;
    private boolean unchanged = true;
    private boolean continuesPredecessor;
    private boolean finished;

    /** The other fields count only if {@code outcome} is OK. See {@code BackupState} for them. */
    record Result(Outcome outcome, boolean oneInstant, ByteString cutIndexes, boolean continuesPredecessor) {}

    /** {@code predecessorCuts} is as in {@code PreparedBackup}. A shard that does not answer within {@code timeoutMs} fails the attempt. */
    CutRounds(CallScope scope, TakeCut request, ByteString predecessorCuts, long timeoutMs, Consumer<Result> callback) {
        this.scope = scope;
        this.request = request;
        this.predecessorCuts = predecessorCuts.asReadOnlyByteBuffer().slice();
        this.callback = callback;
        shardCount = scope.getContext().state().getTopology().getShardsCount();
        deadlineMs = scope.getContext().getNowMs() + timeoutMs;
        cutIndexes = ByteBuffer.allocate(shardCount * Long.BYTES);
        // One shard that does not continue it suffices for a full backup of all, because its chunks may since have
        // moved to any other.
        continuesPredecessor = !predecessorCuts.isEmpty() && predecessorCuts.size() <= shardCount * BYTES_PER_ENTRY_ID;
    }

    void start() {
        runRound(
                this::prepareShard,
                () -> runRound(
                        this::cutShard,
                        () -> runRound(
                                this::confirmShard,
                                () -> finishAttempt(Outcomes.createOk().build()))));
    }

    private void runRound(IntConsumer shardAction, Runnable next) {
        onRoundEnd = next;
        pendingCount = 1;
        scope.forEachIndex(shardCount, shardAction, this::endCall);
    }

    private void endCall() {
        if (--pendingCount == 0 && !finished) {
            onRoundEnd.run();
        }
    }

    /** The read at the leader keeps a shard's election out of the pause of all others. */
    private void prepareShard(int shard) {
        callLeader(shard, createQuery().setAction(CutAction.CUT_ACTION_PREPARE), reply -> {});
        for (int server : scope.listLiveReplicas(shard)) {
            pendingCount++;
            scope.sendCall(
                    server,
                    CallScope.createCall(shard, createQuery().setAction(CutAction.CUT_ACTION_RETAIN)),
                    FOLLOWER_TIMEOUT_MS,
                    reply -> endCall());
        }
    }

    private void cutShard(int shard) {
        BackupQuery.Builder query = createQuery().setTakeCut(request);
        int offset = shard * BYTES_PER_ENTRY_ID;
        if (offset < predecessorCuts.limit()) {
            query.getBaseCutBuilder()
                    .setLeadershipId(predecessorCuts.getLong(offset))
                    .setIndex(predecessorCuts.getLong(offset + Long.BYTES));
        }
        callLeader(shard, query, reply -> {
            cutIndexes.putLong(shard * Long.BYTES, reply.getCut().getIndex());
            continuesPredecessor &= !reply.getCut().getLacksBaseCut();
        });
    }

    private void confirmShard(int shard) {
        callLeader(
                shard,
                createQuery()
                        .setAction(CutAction.CUT_ACTION_CONFIRM)
                        .setCutIndex(cutIndexes.getLong(shard * Long.BYTES)),
                reply -> unchanged &= reply.getUnchanged());
    }

    private void callLeader(int shard, BackupQuery.Builder query, Consumer<BackupReply> onReply) {
        pendingCount++;
        sendToLeader(shard, CallScope.createCall(shard, query), 0, 0, onReply);
    }

    /** {@code namedLeader} is 0 unless a replica has just named it. */
    private void sendToLeader(
            int shard, JobCall.Builder call, int namedLeader, int retryCount, Consumer<BackupReply> onReply) {
        if (finished) {
            return;
        }
        List<Integer> liveReplicas = scope.listLiveReplicas(shard);
        List<Integer> replicas = liveReplicas.isEmpty() ? scope.listReplicas(shard) : liveReplicas;
        int server = namedLeader != 0 ? namedLeader : replicas.get(retryCount % replicas.size());
        scope.sendCall(server, call, LEADER_TIMEOUT_MS + request.getMaxPauseMs(), reply -> {
            ResultCode code = reply == null ? ResultCode.RESULT_CODE_UNAVAILABLE : reply.getCode();
            if (code == ResultCode.RESULT_CODE_REPLICAS_DIFFER || code == ResultCode.RESULT_CODE_COMPARING_REPLICAS) {
                disputesByShard.put(shard, code);
            }
            if (reply != null && code == ResultCode.RESULT_CODE_OK) {
                disputesByShard.remove(shard);
                onReply.accept(reply.getBackup());
                endCall();
            } else if (code == ResultCode.RESULT_CODE_RESTORE_FENCE) {
                finishAttempt(Outcomes.createRejected(Restores.UNFINISHED_REASON));
            } else if (scope.getContext().getNowMs() >= deadlineMs) {
                finishAttempt(Outcomes.createRetryable("shard " + shard + " " + describeRefusal(shard)));
            } else {
                int nextLeader = reply == null || namedLeader != 0 ? 0 : reply.getLeaderNode();
                scope.scheduleAction(
                        nextLeader != 0 ? 0 : Math.min(MAX_RETRY_DELAY_MS, RETRY_DELAY_MS * retryCount),
                        () -> sendToLeader(shard, call, nextLeader, retryCount + (nextLeader == 0 ? 1 : 0), onReply));
            }
        });
    }

    private String describeRefusal(int shard) {
        ResultCode dispute = disputesByShard.get(shard);
        return dispute != null ? Disputes.describeRefusal(dispute) : "has no leader that takes its cut";
    }

    private void finishAttempt(Outcome outcome) {
        if (!finished) {
            finished = true;
            callback.accept(
                    new Result(outcome, unchanged, ByteString.copyFrom(cutIndexes.array()), continuesPredecessor));
        }
    }

    private BackupQuery.Builder createQuery() {
        return BackupQuery.newBuilder().setBackupId(request.getBackupId());
    }
}
