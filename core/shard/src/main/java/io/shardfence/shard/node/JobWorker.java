package io.shardfence.shard.node;

import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.BackupReply;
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
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A server's side of repository jobs. It answers the messages of the coordinator's leader. */
final class JobWorker {
    private final ServerServices server;
    private final IntFunction<@Nullable ShardReplica> servingShards;
    private final ServerTasks tasks;
    private final DeferredTask replyTask;
    /** The replies of one turn share a message. */
    private final Map<Integer, JobReplies.Builder> repliesByCoordinator = new TreeMap<>();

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
        String job = message.getJob();
        JobSecrets secrets = server.backupWork().getSecrets();
        switch (message.getKindCase()) {
            case SECRETS -> secrets.putSecrets(job, message.getSecrets());
            case REQUESTS_SECRETS ->
                secrets.findSecrets(job)
                        .ifPresent(found -> sendMessage(
                                peer, JobMessage.newBuilder().setJob(job).setSecrets(found)));
            case ENDED -> secrets.removeSecrets(job);
            case CALLS -> message.getCalls().getCallsList().forEach(call -> handleCall(peer, call));
            default -> {}
        }
    }

    private void handleCall(int coordinator, JobCall call) {
        Consumer<JobReply.Builder> respond = reply -> {
            if (call.getId() != 0) {
                repliesByCoordinator
                        .computeIfAbsent(coordinator, unused -> JobReplies.newBuilder())
                        .addReplies(reply.setId(call.getId()));
                replyTask.request();
            }
        };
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
        repliesByCoordinator.forEach((coordinator, replies) ->
                sendMessage(coordinator, JobMessage.newBuilder().setReplies(replies)));
        repliesByCoordinator.clear();
    }

    private void sendMessage(int coordinator, JobMessage.Builder message) {
        server.send(coordinator, Lane.CONTROL, Envelope.newBuilder().setJob(message));
    }
}
