package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_REJECTED;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_RETRYABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.state.CoordinatorRules;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.Command;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A reshard from shard 0 to shard 1, under writes. Shards 2 to 4 are a majority of the witness shards without them. */
class InheritedReceiptTest {
    private static final int DONOR = 0;
    private static final int RECIPIENT = 1;
    private static final int CHUNK_COUNT = 16;
    private static final long PAST_FREEZE_TIMEOUT_MS = 15_000;
    private static final FakeNetwork.MessageFilter DROP_PREPARES =
            (sender, receiver, lane, message) -> !message.getCopyRequest().hasPrepare();

    private RecoveryScript script;
    private SimulatedCluster cluster;

    enum AbortCause {
        STOP,
        ABORT,
        TIMEOUT,
        ABORT_AND_FAILOVER
    }

    @ParameterizedTest
    @CsvSource({
        "0,STOP",
        "1,STOP",
        "0,ABORT",
        "1,ABORT",
        "0,TIMEOUT",
        "1,TIMEOUT",
        "0,ABORT_AND_FAILOVER",
        "1,ABORT_AND_FAILOVER"
    })
    void commitThatOneShardHasAppliedOutlivesAnAbortByOutdatedCoordinators(int ignorantShard, AbortCause cause) {
        startCluster(RuleSet.PRODUCTION);
        FakeNetwork.MessageFilter dropReports = loseCommit(ignorantShard);

        switch (cause) {
            case STOP -> script.requireOk(Commands.createStop("stop"));
            case ABORT -> script.requireOk(Commands.createAbort("abort", "job"));
            case TIMEOUT -> {}
            case ABORT_AND_FAILOVER -> {
                script.requireOk(Commands.createAbort("abort", "job"));
                restartCoordinators();
            }
        }
        cluster.getScheduler().runFor(PAST_FREEZE_TIMEOUT_MS);

        assertThat(script.keepsReceipt(ignorantShard)).isTrue();
        cluster.getNetwork().removeFilter(dropReports);
        assertThat(script.recoverCoordinators().getRecoverCoordinators().getMovesCompleted())
                .isOne();
        assertThat(script.getView().getChunkCount(RECIPIENT)).isEqualTo(CHUNK_COUNT);
        script.checkOwnersAndRows();
    }

    @ParameterizedTest
    @ValueSource(ints = {DONOR, RECIPIENT})
    void commitOutlivesASplitByOutdatedCoordinators(int ignorantShard) {
        SplittingRules rules = new SplittingRules();
        startCluster(rules);
        FakeNetwork.MessageFilter dropReports = loseCommit(ignorantShard);
        script.requireOk(Commands.createAbort("abort", "job"));
        splitChunks(rules);
        cluster.getNetwork().removeFilter(dropReports);

        AdminReply reply = script.recoverCoordinators();

        assertThat(reply.getRecoverCoordinators().getMovesCompleted()).isOne();
        assertThat(script.getView().getChunkCount(RECIPIENT)).isEqualTo(2 * CHUNK_COUNT);
        script.checkOwnersAndRows();
        script.requireOk(Commands.createStartByStopId(
                "resume", reply.getRecoverCoordinators().getStopId()));
        script.reshardAndCheck("back", DONOR);
    }

    /** The race inherited-receipt-is-dropped. */
    @ParameterizedTest
    @ValueSource(ints = {DONOR, RECIPIENT})
    void shardsThatContradictEachOtherAreRefused(int ignorantShard) {
        startCluster(new RuleSet() {
            @Override
            public CoordinatorRules createCoordinatorRules() {
                return new CoordinatorRules() {
                    @Override
                    public boolean keepsInheritedReceipts() {
                        return false;
                    }
                };
            }
        });
        FakeNetwork.MessageFilter dropReports = loseCommit(ignorantShard);
        script.requireOk(Commands.createAbort("abort", "job"));
        cluster.getNetwork().removeFilter(dropReports);

        AdminReply reply = script.recoverCoordinators();

        assertThat(reply.getError().getStatus()).isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(reply.getError().getReason())
                .contains(
                        ignorantShard == DONOR ? "several shards own" : "no shard owns",
                        "0000000000000000..ffffffffffffffff");
        cluster.getScheduler().runFor(2_000);
        assertThat(script.readStatus().getUnavailableShardCount()).isZero();
    }

    @Test
    void freezeOfTheSameLeadershipEndsWithoutTheRecipient() {
        startCluster(RuleSet.PRODUCTION);
        freezeDonor();
        silenceShard(RECIPIENT);

        cluster.getScheduler().runFor(PAST_FREEZE_TIMEOUT_MS);

        assertThat(script.hasReceipt(DONOR)).isFalse();
    }

    @Test
    void inheritedFreezeWaitsForTheRecipientButAStopDoesNot() {
        SplittingRules rules = new SplittingRules();
        startCluster(rules);
        freezeDonor();
        FakeNetwork.MessageFilter dropDirectives = silenceShard(RECIPIENT);
        restartCoordinators();

        script.requireOk(Commands.createStop("stop"));
        script.requireOk(Commands.createAbort("abort", "job"));
        script.requireOk(Commands.createStartByStopId("resume", "stop"));
        splitChunks(rules);
        cluster.getScheduler().runFor(PAST_FREEZE_TIMEOUT_MS);

        assertThat(script.keepsReceipt(DONOR)).isTrue();
        // Without shard 2, the majority of the witness shards needs the donor.
        FakeNetwork.MessageFilter dropWitness = silenceShard(2);
        script.requireOk(Commands.createStop("second-stop"));
        script.requireOk(Commands.createStartByStopId("second-resume", "second-stop"));
        cluster.getNetwork().removeFilter(dropWitness);
        assertThat(script.readStatus().getIdleReason())
                .contains("shard 0 blocks the chunks", "until shard 1 has logged the abort");
        cluster.getNetwork().removeFilter(dropDirectives);
        cluster.getNetwork().removeFilter(DROP_PREPARES);
        script.checkOwnersAndRows();
        script.reshardAndCheck("again", RECIPIENT);
    }

    @Test
    void cleanupWaitsForAKeptReceipt() {
        startCluster(RuleSet.PRODUCTION);
        freezeDonor();
        FakeNetwork.MessageFilter dropConfirmations =
                (sender, receiver, lane, message) -> message.getDirective().getConfirmedAbortsCount() == 0;
        cluster.getNetwork().addFilter(dropConfirmations);
        restartCoordinators();
        Command.Builder abort = Commands.createAbort("abort", "job").toBuilder();
        abort.getAbortBuilder().setWaitCleanup(true);

        assertThat(script.runCommand(abort.build())).isEqualTo(OUTCOME_STATUS_RETRYABLE);

        cluster.getNetwork().removeFilter(dropConfirmations);
        assertThat(script.runCommand(abort.build())).isEqualTo(OUTCOME_STATUS_OK);
        assertThat(script.hasReceipt(DONOR)).isFalse();
    }

    private void startCluster(RuleSet rules) {
        script = new RecoveryScript(1, ClusterShape.createStopped(4, 5, CHUNK_COUNT, 1, 4), rules);
        cluster = script.getCluster();
        script.startWrites(50);
    }

    private void freezeDonor() {
        cluster.getNetwork().addFilter(DROP_PREPARES);
        script.requireOk(Commands.createReshard("job", "0%..100%", RECIPIENT));
        script.requireOk(Commands.createStart("start"));
        script.getSimulation().waitUntil("the donor is frozen", () -> script.hasReceipt(DONOR));
    }

    /** Rolls the coordinators back to before a commit that {@code ignorantShard} has missed. Returns the filter that hides the other shard. */
    private FakeNetwork.MessageFilter loseCommit(int ignorantShard) {
        int informedShard = 1 - ignorantShard;
        FakeNetwork.MessageFilter dropCommits = RecoveryScript.createCommitFilter(ignorantShard);
        cluster.getNetwork().addFilter(dropCommits);
        freezeDonor();
        Map<SimulatedNode, FakeDisk> oldDisks = script.copyCoordinatorDisks();
        cluster.getNetwork().removeFilter(DROP_PREPARES);
        script.waitForCommitOn(informedShard);
        FakeNetwork.MessageFilter dropReports =
                RecoveryScript.createReportFilter(cluster.getNetwork(), shard -> shard != informedShard);
        cluster.getNetwork().addFilter(dropReports);
        script.restartCoordinators(oldDisks);
        cluster.getNetwork().removeFilter(dropCommits);
        return dropReports;
    }

    private FakeNetwork.MessageFilter silenceShard(int shard) {
        FakeNetwork.MessageFilter filter = (sender, receiver, lane, message) ->
                !message.hasDirective() || message.getDirective().getShard() != shard;
        cluster.getNetwork().addFilter(filter);
        return filter;
    }

    private void restartCoordinators() {
        script.restartCoordinators(script.copyCoordinatorDisks());
    }

    private void splitChunks(SplittingRules rules) {
        rules.isDue = true;
        script.getSimulation()
                .waitUntil(
                        "the chunks are split",
                        () -> script.getView().getTopology().getChunkCount() == 2 * CHUNK_COUNT);
        rules.isDue = false;
        cluster.getScheduler().runFor(1_000);
    }
}
