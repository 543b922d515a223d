package io.shardfence.simulator;

import io.shardfence.fakes.Commands;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.LoadSpec;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RestoreRecord;
import io.shardfence.protocol.wire.RestoreStage;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.workload.RestoreProbe;

/** One run of {@code shardfence restore}, with the steps of {@code Restore} up to the begin of its job. Any failure ends it. */
final class Restorer {
    private static final long TIMEOUT_MS = 10_000;
    private static final long RESTORE_ID = 1;

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final MemorySource source;
    private final String jobId;
    private boolean ended;

    /** With {@code discards}, it first has the loaded rows deleted, as a {@code restore --discard} that is then interrupted. */
    Restorer(Simulation simulation, MemorySource source, boolean discards) {
        this.simulation = simulation;
        this.source = source;
        cluster = simulation.getCluster();
        jobId = createId();
        simulation.getOperator().readStatus(TIMEOUT_MS, reply -> {
            RestoreRecord latest = reply.getStatus().getRestore();
            if (!reply.hasStatus() || (latest.getVersion() > 0 && !Restores.isUnfinished(latest))) {
                ended = true;
            } else if ((discards && latest.getVersion() > 0)
                    || latest.getStage() == RestoreStage.RESTORE_STAGE_DISCARDING) {
                beginRestore(latest.getVersion(), RestoreStage.RESTORE_STAGE_DISCARDING, () -> {
                    cluster.hitProbe(RestoreProbe.RESTORE_DISCARDED);
                    beginLoad(latest.getVersion() + 1);
                });
            } else {
                beginLoad(latest.getVersion());
            }
        });
    }

    String getJobId() {
        return jobId;
    }

    /** Its job may still be active. */
    boolean hasEnded() {
        return ended;
    }

    /** What it has sent stays in flight. */
    void kill() {
        if (!ended) {
            cluster.hitProbe(RestoreProbe.RESTORER_KILLED);
        }
        ended = true;
    }

    private void beginLoad(long expectedVersion) {
        beginRestore(expectedVersion, RestoreStage.RESTORE_STAGE_LOADING, () -> {
            if (expectedVersion > 0) {
                cluster.hitProbe(RestoreProbe.RESTORE_RESUMED);
            }
            LoadSpec.Builder spec = LoadSpec.newBuilder()
                    .setLoadId(RESTORE_ID)
                    .setRestoreVersion(expectedVersion + 1)
                    .setFinishId(createId());
            sendCommand(
                    source.createCommand(jobId, BeginRepositoryJobCommand.Builder::setRestore, spec),
                    () -> ended = true);
        });
    }

    private void beginRestore(long expectedVersion, RestoreStage stage, Runnable onSuccess) {
        Command.Builder begin = Commands.createRestoreBegin(createId(), "backup", expectedVersion).toBuilder();
        begin.getBeginRestoreBuilder().setStage(stage).setRestoreId(RESTORE_ID);
        sendCommand(begin.build(), onSuccess);
    }

    private void sendCommand(Command command, Runnable onSuccess) {
        if (ended) {
            return;
        }
        simulation.getOperator().sendCommand(command, TIMEOUT_MS, reply -> {
            if (reply.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_OK) {
                onSuccess.run();
            } else {
                ended = true;
            }
        });
    }

    private String createId() {
        return simulation.getRecorder().createCommandId("restore");
    }
}
