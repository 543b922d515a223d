package io.shardfence.shard.node;

import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.BackupReply;
import io.shardfence.protocol.wire.CutAction;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.JobCall;
import io.shardfence.protocol.wire.JobMessage;
import io.shardfence.protocol.wire.JobReplies;
import io.shardfence.protocol.wire.JobReply;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ShardQuery;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.shard.backup.ServerTasks;
import io.shardfence.shard.context.JobSecrets;
import io.shardfence.shard.query.QueryHandler;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A server's side of repository jobs. It answers the messages of the coordinator's leader. */
final class JobWorker {
    /** How long a reply waits for those to the other calls of its message. */
    private static final long MAX_REPLY_DELAY_MS = 25;

    private final ServerServices server;
    private final IntFunction<@Nullable ShardReplica> servingShards;
    private final ServerTasks tasks;
    private final DeferredTask replyTask;
    /** The replies of one turn share a message. So do those to one message, because a round of a cut needs all of them. */
    private final Map<Integer, JobReplies.Builder> repliesByCoordinator = new TreeMap<>();
    /** The queries that end the pauses which {@link #lastCoordinator} has requested, by shard. */
    private final Map<Integer, ShardQuery> resumesByShard = new TreeMap<>();

    private int lastCoordinator;
    private Scheduler.@Nullable Cancellable replyTimer;

    JobWorker(ServerServices server, IntFunction<@Nullable ShardReplica> servingShards) {
        this.server = server;
        this.servingShards = servingShards;
        tasks = new ServerTasks(server.env().scheduler(), server.backupWork());
        replyTask = new DeferredTask(server.env().scheduler(), this::sendReplies);
    }

    void onMessage(int peer, JobMessage message) {
        // A client must neither get the secrets nor start a task.
        if (!server.directory().getCoordinators().contains(peer)) {
            return;
        }
        recordLeader(peer);
        String job = message.getJob();
        JobSecrets secrets = server.backupWork().getSecrets();
        switch (message.getKindCase()) {
            case SECRETS -> secrets.putSecrets(job, message.getSecrets());
            case REQUESTS_SECRETS ->
                secrets.findSecrets(job)
                        .ifPresent(found -> sendMessage(
                                peer, JobMessage.newBuilder().setJob(job).setSecrets(found)));
            case ENDED -> secrets.removeSecrets(job);
            case CALLS -> handleCalls(peer, message.getCalls().getCallsList());
            default -> {}
        }
    }

    /** Ends the pauses of an earlier leader's attempt at a cut, which no other continues. In cut.pml a pause may end at any time. */
    void recordLeader(int coordinator) {
        if (coordinator != lastCoordinator) {
            lastCoordinator = coordinator;
            resumesByShard.values().forEach(query -> handleQuery(query, reply -> {}));
            resumesByShard.clear();
        }
    }

    private void handleCalls(int coordinator, List<JobCall> calls) {
        long[] unansweredCount = {
            calls.stream().filter(call -> call.getId() != 0).count()
        };
        for (JobCall call : calls) {
            recordPause(call.getQuery());
            handleCall(call, reply -> {
                if (call.getId() != 0) {
                    queueReply(coordinator, reply.setId(call.getId()), --unansweredCount[0] == 0);
                }
            });
        }
    }

    private void recordPause(ShardQuery query) {
        BackupQuery backup = query.getBackup();
        if (backup.hasTakeCut() || backup.hasPause()) {
            resumesByShard.put(
                    query.getShard(),
                    query.toBuilder()
                            .setBackup(BackupQuery.newBuilder()
                                    .setBackupId(backup.getBackupId())
                                    .setAction(CutAction.CUT_ACTION_RESUME))
                            .build());
        } else if (backup.getAction() == CutAction.CUT_ACTION_RESUME) {
            resumesByShard.remove(query.getShard());
        }
    }

    /** A refusal does not wait, because the coordinator must then ask another replica. */
    private void queueReply(int coordinator, JobReply.Builder reply, boolean isLast) {
        repliesByCoordinator
                .computeIfAbsent(coordinator, unused -> JobReplies.newBuilder())
                .addReplies(reply);
        if (isLast || reply.getCode() != ResultCode.RESULT_CODE_OK) {
            replyTask.request();
        } else if (replyTimer == null) {
            replyTimer = server.env().scheduler().schedule(MAX_REPLY_DELAY_MS, replyTask::request);
        }
    }

    private void handleCall(JobCall call, Consumer<JobReply.Builder> respond) {
        switch (call.getKindCase()) {
            case QUERY -> handleQuery(call.getQuery(), reply -> respond.accept(convertReply(reply)));
            case TASK -> respond.accept(tasks.pollTask(call.getTask()));
            case CANCELLED_TASK -> tasks.cancelTask(call.getCancelledTask());
            case KIND_NOT_SET -> respond.accept(JobReply.newBuilder().setCode(ResultCode.RESULT_CODE_INVALID));
        }
    }

    private void handleQuery(ShardQuery query, Consumer<ShardQueryReply.Builder> respond) {
        ShardReplica shard = servingShards.apply(query.getShard());
        if (shard == null) {
            respond.accept(QueryHandler.createAbsentReplicaReply(query));
        } else {
            shard.onBackupQuery(query, respond);
        }
    }

    /** The chunks of all shards would be megabytes, so they reach the repository with each upload instead. */
    private static JobReply.Builder convertReply(ShardQueryReply.Builder reply) {
        BackupReply.Builder backup = reply.getBackup().toBuilder();
        if (backup.hasCut()) {
            backup.getCutBuilder().clearChunks().clearNodes();
        }
        return JobReply.newBuilder()
                .setCode(reply.getCode())
                .setLeaderNode(reply.getLeaderNode())
                .setBackup(backup);
    }

    private void sendReplies() {
        if (replyTimer != null) {
            replyTimer.cancel();
            replyTimer = null;
        }
        repliesByCoordinator.forEach((coordinator, replies) ->
                sendMessage(coordinator, JobMessage.newBuilder().setReplies(replies)));
        repliesByCoordinator.clear();
    }

    private void sendMessage(int coordinator, JobMessage.Builder message) {
        server.send(coordinator, Lane.CONTROL, Envelope.newBuilder().setJob(message));
    }
}
