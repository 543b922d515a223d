package io.shardfence.shard.node;

import io.shardfence.protocol.CoordinatorTokens;
import io.shardfence.protocol.NodeHistory;
import io.shardfence.protocol.env.ReadPermit;
import io.shardfence.protocol.wire.CopyReply;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.DataRequest;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ScrubMessage;
import io.shardfence.protocol.wire.ShardQuery;
import io.shardfence.protocol.wire.SurvivingReplica;
import io.shardfence.protocol.wire.TokenRedemption;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.shard.copy.CopyReceiver;
import io.shardfence.shard.query.QueryHandler;
import io.shardfence.shard.query.RetainedShards;
import io.shardfence.shard.request.LeaderWatches;
import io.shardfence.shard.request.PendingOperation;
import io.shardfence.transfer.Detours;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes each message or request to the replica of its shard, and answers for the shards that this server does not serve. */
final class ShardMessages {
    private final ServerServices server;
    private final HostedShards shards;
    private final FormerReplicas formerReplicas;
    private final NodeHistory history;
    private final RaftHost raftHost;
    private final LeaderWatches leaderWatches;
    private final RetainedShards retainedShards;

    ShardMessages(
            ServerServices server,
            HostedShards shards,
            FormerReplicas formerReplicas,
            NodeHistory history,
            RaftHost raftHost) {
        this.formerReplicas = formerReplicas;
        this.server = server;
        this.shards = shards;
        this.history = history;
        this.raftHost = raftHost;
        leaderWatches = new LeaderWatches(server.replies());
        retainedShards = new RetainedShards(server, raftHost);
    }

    void onMessage(int peer, Envelope message) {
        switch (message.getBodyCase()) {
            case DATA_REQUEST -> onDataRequest(peer, message.getDataRequest());
            case TOKEN_REDEMPTION -> onTokenRedemption(peer, message.getTokenRedemption());
            case DIRECTIVE -> onDirective(message.getDirective());
            case COPY_REQUEST -> onCopyRequest(Detours.getSource(peer, message), peer, message.getCopyRequest());
            case COPY_REPLY -> onCopyReply(Detours.getSource(peer, message), peer, message.getCopyReply());
            case TABLE_REQUEST ->
                deliverToShard(
                        message.getTableRequest().getShard(),
                        shard -> shard.onTableRequest(peer, message.getTableRequest()));
            case TABLE_REPLY ->
                deliverToShard(
                        message.getTableReply().getShard(), shard -> shard.onTableReply(peer, message.getTableReply()));
            case STAGING_REPORT ->
                deliverToShard(
                        message.getStagingReport().getShard(),
                        shard -> shard.onStagingReport(peer, message.getStagingReport()));
            case EXPORT_REQUEST ->
                deliverToShard(
                        message.getExportRequest().getShard(),
                        shard -> shard.onExportRequest(peer, message.getExportRequest()));
            case EXPORT_REPLY ->
                deliverToShard(
                        message.getExportReply().getShard(),
                        shard -> shard.onExportReply(peer, message.getExportReply()));
            case BUILD_REQUEST -> server.tableBuilds().onRequest(peer, message.getBuildRequest());
            case BUILD_REPLY ->
                deliverToShard(
                        message.getBuildReply().getShard(), shard -> shard.onBuildReply(message.getBuildReply()));
            case SCRUB -> onScrubMessage(peer, message.getScrub());
            case SHARD_QUERY -> onQuery(peer, message.getShardQuery());
            default -> {
                // The rest is for the router that shares this process.
            }
        }
    }

    void onTick() {
        leaderWatches.onTick(server.getNowMs(), this::leadsShard);
    }

    private void onDataRequest(int peer, DataRequest request) {
        long nowMs = server.getNowMs();
        server.replies().getWriteGuard().confirmWrites(request.getConfirmedWritesList(), request.getConfirmedTime());
        server.replies().getWriteGuard().withdrawWrites(request.getWithdrawnWritesList());
        request.getWatchedShardsList().forEach(shard -> leaderWatches.addWatch(peer, shard, nowMs));
        if (request.getRequestsTime()) {
            server.replies().announceTime(peer);
        }
        for (Operation operation : request.getOperationsList()) {
            PendingOperation pending = new PendingOperation(peer, operation, nowMs, request.getConfirmedTime());
            boolean admitted = server.replies().admitOperation(pending);
            ShardReplica shard = findServingShard(operation.getShard());
            if (admitted && shard != null) {
                shard.onOperation(pending);
            } else {
                ResultCode code = admitted ? ResultCode.RESULT_CODE_NOT_LEADER : ResultCode.RESULT_CODE_OVERLOADED;
                server.replies()
                        .sendResult(pending, Result.newBuilder().setCode(code).setUnverified(!history.isVerified()));
            }
        }
    }

    private void onDirective(Directive directive) {
        server.copyScheduler().onCoordinatorContact();
        ShardReplica shard = shards.find(directive.getShard());
        if (shard != null) {
            shard.onDirective(directive);
        }
    }

    private void onCopyRequest(int peer, int lastHop, CopyRequest request) {
        server.transfers().getDetours().recordRequest(peer, lastHop, server.getNowMs());
        ShardReplica shard = shards.find(request.getRecipient());
        if (shard != null) {
            shard.onCopyRequest(peer, request);
        } else {
            CopyReceiver.sendReply(server, peer, request, CopyReply.newBuilder());
        }
    }

    private void onCopyReply(int peer, int lastHop, CopyReply reply) {
        server.transfers().getDetours().recordReply(peer, lastHop, server.getNowMs());
        if (!reply.getAnswersProbe()) {
            server.directory().recordCopyReply(peer, server.getNowMs());
        }
        ShardReplica shard = shards.find(reply.getDonor());
        if (shard != null) {
            shard.onCopyReply(reply);
        }
    }

    private void deliverToShard(int shardId, Consumer<ShardReplica> handler) {
        ShardReplica shard = shards.find(shardId);
        if (shard != null) {
            handler.accept(shard);
        }
    }

    private void onTokenRedemption(int peer, TokenRedemption redemption) {
        if (redemption.hasGranted()) {
            raftHost.getShutdownTokens().onReply(redemption);
        } else {
            deliverToShard(
                    CoordinatorTokens.getGrantingShard(redemption.getToken()),
                    shard -> shard.redeemToken(peer, redemption));
        }
    }

    private void onScrubMessage(int peer, ScrubMessage message) {
        ShardReplica shard = shards.find(message.getShard());
        if (message.hasSingleOriginStepCount()) {
            formerReplicas.onVerdict(message);
        } else if (shard != null) {
            shard.onScrubMessage(peer, message);
        }
    }

    private void onQuery(int peer, ShardQuery query) {
        if (query.hasFindCursor()) {
            // The router of this process answers.
            return;
        } else if (query.hasServeFiles()) {
            server.tableBuilds()
                    .serveFiles(query.getServeFiles(), reply -> QueryHandler.sendReply(server, peer, query, reply));
            return;
        }
        ShardReplica shard =
                query.hasSalvageRows() ? shards.find(query.getShard()) : findServingShard(query.getShard());
        if (shard != null) {
            shard.onQuery(peer, query);
        } else if (query.hasSalvageRows()) {
            retainedShards.salvageRows(peer, query);
        } else {
            QueryHandler.sendReply(server, peer, query, QueryHandler.createAbsentReplicaReply(query));
        }
    }

    private boolean leadsShard(int shardId) {
        ShardReplica shard = findServingShard(shardId);
        return shard != null && shard.getView().leader();
    }

    /** An unverified server refuses as one without a replica does, so that the client tries the others. */
    @Nullable
    ShardReplica findServingShard(int shardId) {
        ShardReplica shard = history.isVerified() ? shards.find(shardId) : null;
        return shard == null || shard.getState().doubtsOwnership() ? null : shard;
    }

    void describeShardState(SurvivingReplica.Builder replica) {
        ShardReplica shard = shards.find(replica.getGroup());
        if (shard != null) {
            replica.setDoubtsOwnership(shard.getState().doubtsOwnership())
                    .setMapVersion(shard.getState().getMapVersion())
                    .addAllIncompletePositions(shard.getState()
                            .getIncompletePositions(server.env().scheduler().getWallTimeUs()));
        }
    }

    /** See {@link ReadPermit.Source#requestPermit}. */
    void requestReadPermit(int shardId, long[] positions, Consumer<ReadPermit> callback) {
        ShardReplica shard = findServingShard(shardId);
        if (shard == null) {
            callback.accept(ReadPermit.REFUSED);
        } else {
            shard.requestReadPermit(positions, callback);
        }
    }
}
