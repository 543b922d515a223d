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
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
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
    private static final long LEADER_CHECK_INTERVAL_MS = 100;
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

    /** The shards whose leaders have not answered in this round. */
    private final Int2ObjectLinkedOpenHashMap<LeaderCall> callsByShard = new Int2ObjectLinkedOpenHashMap<>();
    /** The live replicas of each shard as of the first round, because listing them again would lengthen the pause. */
    private final List<List<Integer>> replicasByShard = new ArrayList<>();

    private long pauseStartMs;
    private long pauseEndMs;
    private Runnable onRoundEnd = () -> {};
    private int pendingCount;
    private boolean unchanged = true;
    private boolean continuesPredecessor;
    private boolean finished;

    /**
     * The other fields count only if {@code outcome} is OK. {@code durationMs} is the time from the first request to cut to the last
     * confirmation. See {@code BackupState} for the rest.
     */
    record Result(
            Outcome outcome,
            boolean oneInstant,
            long durationMs,
            ByteString cutIndexes,
            boolean continuesPredecessor) {}

    private static final class LeaderCall {
        final int shard;
        final JobCall.Builder call;
        final Consumer<BackupReply> onReply;
        /** The leader that the coordinator knew of when {@link #generation} began, or 0. */
        int reportedLeader;
        /** Only the latest sequence of retries continues, but a successful reply to any counts. */
        int generation;

        LeaderCall(int shard, JobCall.Builder call, Consumer<BackupReply> onReply) {
            this.shard = shard;
            this.call = call;
            this.onReply = onReply;
        }
    }

    /** {@code predecessorCuts} is as in {@code PreparedBackup}. A shard that does not answer within {@code timeoutMs} fails the attempt. That is negative if earlier leaders have used it up. */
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
        runRound(this::prepareShard, () -> {}, this::cutShards);
        scope.scheduleAction(LEADER_CHECK_INTERVAL_MS, this::callNewLeaders);
    }

    private void cutShards() {
        runRound(
                this::cutShard,
                () -> pauseStartMs = scope.getContext().getNowMs(),
                () -> runRound(this::confirmShard, () -> {}, this::resumeReplicas));
    }

    private void resumeReplicas() {
        pauseEndMs = scope.getContext().getNowMs();
        runRound(
                shard -> scope.notifyReplicas(request.getBackupId(), shard, CutAction.CUT_ACTION_RESUME),
                () -> {},
                () -> finishAttempt(Outcomes.createOk().build()));
    }

    private void runRound(IntConsumer shardAction, Runnable onSent, Runnable next) {
        onRoundEnd = next;
        pendingCount = 1;
        scope.forEachIndexInBatch(shardCount, shardAction, () -> {
            onSent.run();
            endCall();
        });
    }

    private void endCall() {
        if (--pendingCount == 0 && !finished) {
            onRoundEnd.run();
        }
    }

    /** The read at the leader keeps a shard's election out of the pause of all others. */
    private void prepareShard(int shard) {
        callLeader(shard, createQuery().setAction(CutAction.CUT_ACTION_PREPARE), reply -> {});
        replicasByShard.add(scope.listLiveReplicas(shard));
        for (int server : replicasByShard.get(shard)) {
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
        int leader = callLeader(shard, query, reply -> {
            cutIndexes.putLong(shard * Long.BYTES, reply.getCut().getIndex());
            continuesPredecessor &= !reply.getCut().getLacksBaseCut();
        });
        // Among thousands of shards, some leader changes during almost every attempt.
        JobCall.Builder pause = CallScope.createCall(shard, createQuery().setPause(request));
        for (int server : replicasByShard.get(shard)) {
            if (server != leader) {
                scope.queueCall(server, pause);
            }
        }
    }

    private void confirmShard(int shard) {
        callLeader(
                shard,
                createQuery()
                        .setAction(CutAction.CUT_ACTION_CONFIRM)
                        .setCutIndex(cutIndexes.getLong(shard * Long.BYTES)),
                reply -> unchanged &= reply.getUnchanged());
    }

    /** Returns the leader that the coordinator knows of, or 0. */
    private int callLeader(int shard, BackupQuery.Builder query, Consumer<BackupReply> onReply) {
        pendingCount++;
        LeaderCall call = new LeaderCall(shard, CallScope.createCall(shard, query), onReply);
        call.reportedLeader = scope.getContext().reports().getLeaderNode(shard);
        callsByShard.put(shard, call);
        sendToLeader(call, call.generation, 0, 0);
        return call.reportedLeader;
    }

    /** The call to a leader that has stalled times out only after the pause of all other shards. */
    private void callNewLeaders() {
        if (finished) {
            return;
        }
        // A leadership can be shorter than the timeout of a call.
        if (!callsByShard.isEmpty() && scope.getContext().getNowMs() >= deadlineMs + getCallTimeoutMs()) {
            failAttempt(callsByShard.firstIntKey());
            return;
        }
        for (LeaderCall call : callsByShard.values()) {
            int leader = scope.getContext().reports().getLeaderNode(call.shard);
            if (leader != 0 && leader != call.reportedLeader) {
                call.reportedLeader = leader;
                sendToLeader(call, ++call.generation, 0, 0);
            }
        }
        scope.scheduleAction(LEADER_CHECK_INTERVAL_MS, this::callNewLeaders);
    }

    /** {@code namedLeader} is 0 unless a replica has just named it. */
    private void sendToLeader(LeaderCall call, int generation, int namedLeader, int retryCount) {
        int shard = call.shard;
        if (finished || !isCurrent(call, generation)) {
            return;
        }
        int server = namedLeader != 0 ? namedLeader : selectReplica(call, retryCount);
        scope.sendCall(server, call.call, getCallTimeoutMs(), reply -> {
            ResultCode code = reply == null ? ResultCode.RESULT_CODE_UNAVAILABLE : reply.getCode();
            if (reply != null && code == ResultCode.RESULT_CODE_OK && callsByShard.remove(shard, call)) {
                disputesByShard.remove(shard);
                call.onReply.accept(reply.getBackup());
                endCall();
            }
            if (!isCurrent(call, generation)) {
                return;
            }
            if (code == ResultCode.RESULT_CODE_REPLICAS_DIFFER || code == ResultCode.RESULT_CODE_COMPARING_REPLICAS) {
                disputesByShard.put(shard, code);
            }
            if (code == ResultCode.RESULT_CODE_RESTORE_FENCE) {
                finishAttempt(Outcomes.createRejected(Restores.UNFINISHED_REASON));
            } else if (code == ResultCode.RESULT_CODE_INCOMPLETE_RANGE) {
                finishAttempt(Outcomes.createRejected("shard " + shard + " " + Disputes.describeRefusal(code)));
            } else if (scope.getContext().getNowMs() >= deadlineMs) {
                failAttempt(shard);
            } else {
                int nextLeader = reply == null || namedLeader != 0 ? 0 : reply.getLeaderNode();
                scope.scheduleAction(
                        nextLeader != 0 ? 0 : Math.min(MAX_RETRY_DELAY_MS, RETRY_DELAY_MS * retryCount),
                        () -> sendToLeader(call, generation, nextLeader, retryCount + (nextLeader == 0 ? 1 : 0)));
            }
        });
    }

    private int selectReplica(LeaderCall call, int retryCount) {
        if (retryCount == 0 && call.reportedLeader != 0) {
            return call.reportedLeader;
        }
        List<Integer> liveReplicas = scope.listLiveReplicas(call.shard);
        List<Integer> replicas = liveReplicas.isEmpty() ? scope.listReplicas(call.shard) : liveReplicas;
        return replicas.get(retryCount % replicas.size());
    }

    private boolean isCurrent(LeaderCall call, int generation) {
        return call.equals(callsByShard.get(call.shard)) && call.generation == generation;
    }

    private long getCallTimeoutMs() {
        return LEADER_TIMEOUT_MS + request.getMaxPauseMs();
    }

    private void failAttempt(int shard) {
        ResultCode dispute = disputesByShard.get(shard);
        finishAttempt(Outcomes.createRetryable("shard " + shard + " "
                + (dispute != null ? Disputes.describeRefusal(dispute) : "has no leader that takes its cut")));
    }

    private void finishAttempt(Outcome outcome) {
        if (!finished) {
            finished = true;
            callback.accept(new Result(
                    outcome,
                    unchanged,
                    pauseEndMs - pauseStartMs,
                    ByteString.copyFrom(cutIndexes.array()),
                    continuesPredecessor));
        }
    }

    private BackupQuery.Builder createQuery() {
        return BackupQuery.newBuilder().setBackupId(request.getBackupId());
    }
}
