package io.shardfence.coordinator.repository;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.CutAction;
import io.shardfence.protocol.wire.JobCall;
import io.shardfence.protocol.wire.JobReply;
import io.shardfence.protocol.wire.ShardQuery;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The calls and timers of one stage of a driver. No callback runs after {@link #close}. */
final class CallScope {
    /** Bounds the time of one turn. */
    private static final int MAX_INDEXES_PER_TURN = 512;

    private final RunningJob job;
    private final LeaderContext context;
    private final ServerCalls calls;
    /** The servers on which tasks may still run, by task id. */
    private final Map<Long, Integer> serversByTask = new TreeMap<>();

    private boolean closed;
    private boolean hasOpenBatch;

    CallScope(RunningJob job, ServerCalls calls) {
        this.job = job;
        context = job.getContext();
        this.calls = calls;
    }

    RunningJob getJob() {
        return job;
    }

    LeaderContext getContext() {
        return context;
    }

    void sendCall(int server, JobCall.Builder call, long timeoutMs, Consumer<@Nullable JobReply> callback) {
        if (call.hasTask()) {
            Integer previous = serversByTask.put(call.getTask().getId(), server);
            if (previous != null && previous != server) {
                cancelTask(call.getTask().getId(), previous);
            }
        }
        calls.sendCall(server, call, timeoutMs, reply -> {
            if (!closed) {
                callback.accept(reply);
            }
        });
    }

    /** Sends a call whose reply is ignored. */
    void queueCall(int server, JobCall.Builder call) {
        calls.queueCall(server, call);
    }

    boolean isSilent(int server) {
        return calls.isSilent(server);
    }

    /** Sends {@code action} for the backup's cut to every replica of {@code shard}, and ignores the replies. */
    void notifyReplicas(String backupId, int shard, CutAction action) {
        for (int server : listLiveReplicas(shard)) {
            calls.queueCall(
                    server,
                    createCall(
                            shard,
                            BackupQuery.newBuilder().setBackupId(backupId).setAction(action)));
        }
    }

    /** Returns the servers that may have a replica of {@code shard}, with its leader first. */
    List<Integer> listReplicas(int shard) {
        int leader = context.reports().getLeaderNode(shard);
        return Topologies.listReplicas(context.state().getTopology(), shard).stream()
                .sorted(Comparator.comparing(server -> server != leader))
                .toList();
    }

    List<Integer> listLiveReplicas(int shard) {
        return listReplicas(shard).stream().filter(context.liveness()::isAlive).toList();
    }

    void scheduleAction(long delayMs, Runnable action) {
        context.env().scheduler().schedule(delayMs, () -> {
            if (!closed) {
                action.run();
            }
        });
    }

    /** Runs {@code action} for each index below {@code count}, over several turns if they are many, and then {@code onEnd}. */
    void forEachIndex(int count, IntConsumer action, Runnable onEnd) {
        continueLoop(0, count, action, onEnd);
    }

    /** As {@link #forEachIndex}, but sends no call before the last index. One such loop runs at a time. */
    void forEachIndexInBatch(int count, IntConsumer action, Runnable onEnd) {
        hasOpenBatch = true;
        calls.beginBatch();
        forEachIndex(count, action, () -> {
            endBatch();
            onEnd.run();
        });
    }

    /** The tasks run on, and keep their results, until {@link #cancelTasks}. */
    void close() {
        closed = true;
        endBatch();
    }

    void cancelTasks() {
        serversByTask.forEach(this::cancelTask);
        serversByTask.clear();
    }

    static JobCall.Builder createCall(int shard, BackupQuery.Builder query) {
        return JobCall.newBuilder()
                .setQuery(ShardQuery.newBuilder().setShard(shard).setBackup(query));
    }

    private void endBatch() {
        if (hasOpenBatch) {
            hasOpenBatch = false;
            calls.endBatch();
        }
    }

    private void cancelTask(long taskId, int server) {
        calls.queueCall(server, JobCall.newBuilder().setCancelledTask(taskId));
    }

    private void continueLoop(int firstIndex, int count, IntConsumer action, Runnable onEnd) {
        int endIndex = Math.min(count, firstIndex + MAX_INDEXES_PER_TURN);
        IntStream.range(firstIndex, endIndex).forEach(action);
        if (endIndex < count) {
            scheduleAction(1, () -> continueLoop(endIndex, count, action, onEnd));
        } else {
            onEnd.run();
        }
    }
}
