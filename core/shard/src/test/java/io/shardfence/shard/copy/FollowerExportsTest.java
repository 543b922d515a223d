package io.shardfence.shard.copy;

import static io.shardfence.shard.node.ScriptedServer.PEER;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.Dispute;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ExportStep;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.shard.context.Proposals;
import io.shardfence.shard.node.ScriptedReplica;
import io.shardfence.shard.node.ScriptedServer;
import io.shardfence.shard.state.CopySource;
import io.shardfence.shard.state.ScriptedShard;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader's delegator on node 1 and the exports of its follower share one state. The test carries their messages. */
class FollowerExportsTest {
    private final ScriptedServer server = new ScriptedServer();
    private final ScriptedShard donor = new ScriptedShard(0, server.scheduler);
    private final ScriptedReplica leader = new ScriptedReplica();
    private final ScriptedReplica followerReplica = new ScriptedReplica();
    private final Proposals proposals = new Proposals(leader);
    private final List<Dispute> mismatches = new ArrayList<>();
    private final ExportDelegator delegator =
            new ExportDelegator(server.context, leader, proposals, () -> 1, mismatches::add);
    private final FollowerExports follower =
            new FollowerExports(server.context, donor.state, followerReplica, () -> PEER);
    private final List<CopyBatch> batches = new ArrayList<>();

    @BeforeEach
    void beginCopy() {
        leader.voters = List.of(1, PEER);
        leader.appliedIndex = 1;
        followerReplica.leading = false;
        followerReplica.otherLeader = PEER;
        donor.writeRows(10, "old");
        donor.applyDirective(ScriptedShard.createCopy(1, 0, 1, 1, MovePhase.MOVE_PHASE_COPY));
    }

    @Test
    void batchWaitsForBothReplicasAndIgnoresLaterWrites() {
        startExport();
        ExportStep step = applyStepOnLeader();
        server.scheduler.runFor(500);
        assertThat(batches).isEmpty();

        follower.applyStep(step);
        donor.writeRows(15, "late");
        deliverReply();

        assertThat(batches).singleElement().matches(CopyBatch::hasTable);
        assertThat(batches.get(0).getTo().getChangeCount()).isZero();
        assertThat(mismatches).isEmpty();
    }

    @Test
    void replicasWithDifferentRowsGiveAMismatchAndNoBatch() {
        startExport();
        ExportStep step = applyStepOnLeader();
        donor.writeRows(11, "only on the follower");

        follower.applyStep(step);
        deliverReply();

        assertThat(batches).hasSize(1).containsOnlyNulls();
        assertThat(mismatches).containsExactly(Disputes.createRange(0, -1));
    }

    @Test
    void soleLiveReplicaNeedsNoConfirmation() {
        leader.memberStates.put(PEER, ReplicaState.REPLICA_STATE_RECEIVING_SNAPSHOT);

        startExport();
        server.scheduler.runFor(500);

        assertThat(leader.proposals).isEmpty();
        assertThat(batches).singleElement().matches(CopyBatch::hasTable);
    }

    @Test
    void followerRefusesACopyThatHasEnded() {
        startExport();
        ExportStep step = applyStepOnLeader();
        donor.applyDirective();

        follower.applyStep(step);
        deliverReply();

        assertThat(batches).hasSize(1).containsOnlyNulls();
    }

    @Test
    void followerIgnoresAStepOfAnEarlierLeader() {
        startExport();
        followerReplica.otherLeader = 3;

        follower.applyStep(applyStepOnLeader());
        server.scheduler.runFor(500);

        assertThat(server.drainMessages(Envelope::hasExportReply)).isEmpty();
    }

    @Test
    void leaderTakesOverFromASilentFollowerWhichMustStillConfirm() {
        ExportDelegator.Export export = startExport();
        applyStepOnLeader();
        server.scheduler.repeat(20, delegator::onTick);
        server.scheduler.runFor(1_500);
        assertThat(batches).hasSize(1).containsOnlyNulls();
        export.close();

        assertThat(startExport().getFollowerNode()).isZero();
        applyStepOnLeader();
        server.scheduler.runFor(1_500);

        assertThat(batches).hasSize(2).containsOnlyNulls();
        assertThat(server.store.getTableFiles().getTotalByteCount()).isZero();
    }

    @Test
    void onlyConfirmerGetsMoreTimeAfterItWasLate() {
        server.scheduler.repeat(20, delegator::onTick);
        for (int attempt = 0; attempt < 2; attempt++) {
            ExportDelegator.Export export = startExport();
            applyStepOnLeader();
            server.scheduler.runFor(1_500);
            export.close();
        }
        startExport();
        ExportStep step = applyStepOnLeader();

        server.scheduler.runFor(5_000);
        follower.applyStep(step);
        deliverReply();

        assertThat(batches).hasSize(3).last().matches(CopyBatch::hasTable);
    }

    @Test
    void exportsOfASilentLeaderAreLimitedAndExpire() {
        startExport();
        ExportStep step = applyStepOnLeader();

        assertThat(countRefusals(step, 0, 9)).isEqualTo(1);
        server.scheduler.runFor(3_000);
        follower.deleteExpired(server.context.getNowMs());

        assertThat(countRefusals(step, 10, 18)).isZero();
    }

    private int countRefusals(ExportStep step, int firstId, int endId) {
        for (int id = firstId; id < endId; id++) {
            follower.applyStep(step.toBuilder().setExportId(id).build());
        }
        server.scheduler.runFor(100);
        return server.drainMessages(message -> message.getExportReply().getRefused())
                .size();
    }

    private ExportDelegator.Export startExport() {
        ExportDelegator.Export export = delegator.openExport(true);
        export.buildBatch(
                donor.getCopy(1),
                new CopySource(donor.state, donor.getCopy(1), RaftHost.getGroupPrefix(1), 0),
                ExportStep.newBuilder().setMaxBytes(1 << 20).setUsesTable(true).build(),
                batches::add);
        return export;
    }

    /** Returns the step with the nodes exchanged, because the follower runs as node 1 too. */
    private ExportStep applyStepOnLeader() {
        Proposals.Proposal proposal =
                proposals.takeProposal(leader.proposals.remove().context());
        proposal.listener().onEntryApplied(true);
        ExportStep step = proposal.entry().getExportStep();
        return step.toBuilder()
                .setLeaderNode(PEER)
                .setExporterNode(step.getConfirmerNode())
                .setConfirmerNode(step.getExporterNode())
                .build();
    }

    private void deliverReply() {
        delegator.onReply(PEER, server.takeMessage(Envelope::hasExportReply).getExportReply());
        server.scheduler.runFor(100);
    }
}
