package io.shardfence.shard;

import static io.shardfence.shard.ScriptedServer.PEER;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ExportRequest;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.shard.state.ScriptedShard;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader's delegator and a follower's exports share one state. The test carries their messages. */
class FollowerExportsTest {
    private final ScriptedServer server = new ScriptedServer();
    private final ScriptedShard donor = new ScriptedShard(0, server.scheduler);
    private final ScriptedReplica replica = new ScriptedReplica();
    private final ExportDelegator delegator = new ExportDelegator(server.context, replica);
    private final FollowerExports follower = new FollowerExports(server.context, donor.state, replica);
    private final List<CopyBatch> batches = new ArrayList<>();

    @BeforeEach
    void beginCopy() {
        replica.voters = List.of(1, PEER);
        donor.writeRows(10, "old");
        donor.applyDirective(ScriptedShard.createCopy(1, 0, 1, 1, MovePhase.MOVE_PHASE_COPY));
    }

    @Test
    void followerExportsOnlyAfterApplyingWhatTheLeaderHad() {
        startExport();
        follower.onRequest(1, takeRequest().toBuilder().setAppliedIndex(5).build(), 4);
        server.scheduler.runFor(1_000);
        assertThat(server.drainMessages(Envelope::hasExportReply)).isEmpty();
        follower.startExports(5);
        deliverReply();
        assertThat(batches).singleElement().matches(CopyBatch::hasTable);
    }

    @Test
    void cursorCountsNoChangeThatTheLeaderHadNotApplied() {
        donor.writeRows(12, "early");
        startExport();
        long changeCount = donor.getCopy(1).getChangeCount();
        donor.writeRows(15, "late");
        follower.onRequest(1, takeRequest(), 0);
        deliverReply();
        assertThat(batches.get(0).getTo().getChangeCount())
                .isEqualTo(changeCount)
                .isLessThan(donor.getCopy(1).getChangeCount());
    }

    @Test
    void followerRefusesACopyThatHasEnded() {
        startExport();
        donor.applyDirective();
        follower.onRequest(1, takeRequest(), 0);
        deliverReply();
        assertThat(batches).hasSize(1).containsOnlyNulls();
    }

    @Test
    void followerRefusesAnIndexOfAnotherHistory() {
        startExport();
        ExportRequest request = takeRequest();
        follower.onRequest(
                1,
                request.toBuilder()
                        .setLeadershipId(request.getLeadershipId() + 1)
                        .build(),
                0);
        deliverReply();
        assertThat(batches).hasSize(1).containsOnlyNulls();
    }

    @Test
    void leaderTakesOverFromASilentFollower() {
        ExportDelegator.Export export = startExport();
        server.scheduler.repeat(20, delegator::onTick);
        server.scheduler.runFor(1_500);
        assertThat(batches).hasSize(1).containsOnlyNulls();
        export.close();
        assertThat(delegator.openExport().isDelegated()).isFalse();
    }

    @Test
    void exportsOfASilentLeaderAreLimitedAndExpire() {
        startExport();
        ExportRequest request = takeRequest();
        assertThat(countRefusals(request, 0, 9)).isEqualTo(1);
        server.scheduler.runFor(3_000);
        follower.deleteExpired(server.context.getNowMs());
        assertThat(countRefusals(request, 10, 18)).isZero();
    }

    private int countRefusals(ExportRequest request, int firstId, int endId) {
        for (int id = firstId; id < endId; id++) {
            follower.onRequest(1, request.toBuilder().setExportId(id).build(), 0);
        }
        server.scheduler.runFor(100);
        return server.drainMessages(message -> message.getExportReply().getRefused())
                .size();
    }

    private ExportDelegator.Export startExport() {
        ExportDelegator.Export export = delegator.openExport();
        export.buildBatch(
                donor.getCopy(1), donor.createSource(1), CopyCursor.getDefaultInstance(), 1 << 20, batches::add);
        return export;
    }

    private ExportRequest takeRequest() {
        return server.takeMessage(Envelope::hasExportRequest).getExportRequest();
    }

    private void deliverReply() {
        delegator.onReply(server.takeMessage(Envelope::hasExportReply).getExportReply());
    }
}
