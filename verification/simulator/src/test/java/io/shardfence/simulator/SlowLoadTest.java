package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.LoadSpec;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import java.util.LinkedHashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Loads in which one table file takes longer than the time after which a job that does not advance fails. */
class SlowLoadTest {
    private static final String JOB = "import";
    /** The job fails after 4 times this without an advance. */
    private static final long TIMEOUT_MS = 2_000;

    private static final long MAX_DURATION_MS = 1_800_000;

    private final Simulation simulation = new Simulation(
            1,
            new ClusterShape(1, 3, 1, 3, 4, 1, 4, false, 1 << 20, 4_096, RaftOptions.DEFAULT),
            RuleSet.PRODUCTION,
            4);
    private final MemorySource source = new MemorySource(simulation.getCluster(), new Random(1), "imported");
    private final Set<String> waitReasons = new LinkedHashSet<>();

    @BeforeEach
    void startCluster() {
        source.endFaults();
        simulation.startCluster();
    }

    @Test
    void transferUnderALowRateCountsAsAnAdvance() {
        simulation.requireOutcome(
                Command.newBuilder()
                        .setId("rate")
                        .setUpdateSettings(Settings.newBuilder().setServerBytesPerSecond(500))
                        .build(),
                OUTCOME_STATUS_OK);
        // The servers learn the rate from the replies to their heartbeats.
        simulation.getScheduler().runFor(5_000);

        assertAllRowsLoaded(runImport());
        assertThat(waitReasons).anyMatch(reason -> reason.contains("--server-rate"));
    }

    @Test
    void transferThatReceivesNothingFailsAndIsNamed() {
        simulation.getCluster().getNetwork().addFilter((sender, receiver, lane, message) -> !message.hasTransfer());

        assertThat(runImport().getFailure().getReason()).contains("no shard has advanced", "fetch and ingest");
    }

    @Test
    void slowSourceCountsAsAnAdvance() {
        source.throttleReads(70_000);

        assertAllRowsLoaded(runImport());
    }

    @Test
    void hungSourceFailsAndIsNamed() {
        source.delayReads(70_000);

        assertThat(runImport().getFailure().getReason()).contains("no shard has advanced", "reads the source");
    }

    @Test
    void sourceThatAlwaysFailsMidwayEndsTheJob() {
        source.throttleReads(3_000);
        source.failAllReads();

        assertThat(runImport().getFailure().getReason()).contains("no shard has advanced", "source has failed");
    }

    private void assertAllRowsLoaded(Job job) {
        assertThat(job.getFailure().getReason()).isEmpty();
        assertThat(job.getResult().getRowCount()).isEqualTo(source.getRows().size());
    }

    private Job runImport() {
        LoadSpec.Builder spec =
                LoadSpec.newBuilder().setLoadId(1).setServedManifest(ByteString.copyFromUtf8("manifest"));
        Command.Builder command =
                source.createCommand(JOB, BeginRepositoryJobCommand.Builder::setImport, spec).toBuilder();
        command.getBeginRepositoryJobBuilder().getSubmissionBuilder().setTimeoutMs(TIMEOUT_MS);
        simulation.requireOutcome(command.build(), OUTCOME_STATUS_OK);
        Job job = simulation.readJob(JOB);
        for (long elapsedMs = 0; elapsedMs < MAX_DURATION_MS && !job.hasEndTimeUs(); elapsedMs += 1_000) {
            waitReasons.add(job.getWaitingFor());
            simulation.getScheduler().runFor(1_000);
            job = simulation.readJob(JOB);
        }
        return job;
    }
}
