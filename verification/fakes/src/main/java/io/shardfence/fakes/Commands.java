package io.shardfence.fakes;

import io.shardfence.protocol.wire.AbandonMode;
import io.shardfence.protocol.wire.AbortCommand;
import io.shardfence.protocol.wire.BeginRestoreCommand;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.DailyWindows;
import io.shardfence.protocol.wire.DrainCommand;
import io.shardfence.protocol.wire.EndRestoreCommand;
import io.shardfence.protocol.wire.FinalizeUpgradeCommand;
import io.shardfence.protocol.wire.MaintenanceCommand;
import io.shardfence.protocol.wire.ReshardCommand;
import io.shardfence.protocol.wire.ResumeHistoryCommand;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.StartCommand;
import io.shardfence.protocol.wire.StopCommand;
import io.shardfence.protocol.wire.UpdateJobCommand;
import java.util.List;

/** Builds operator commands for scripted tests and the simulator. */
public final class Commands {
    private Commands() {}

    public static Command createStop(String id) {
        return createStop(id, "");
    }

    public static Command createStop(String id, String hold) {
        return createStop(id, hold, false);
    }

    public static Command createStop(String id, String hold, boolean waitCleanup) {
        return Command.newBuilder()
                .setId(id)
                .setStop(StopCommand.newBuilder().setHold(hold).setWaitCleanup(waitCleanup))
                .build();
    }

    public static Command createVolumeStop(String id) {
        return Command.newBuilder()
                .setId(id)
                .setStop(StopCommand.newBuilder().setHold("volumes").setVolumeSnapshots(true))
                .build();
    }

    public static Command createVolumeRestore(String id, boolean unmarked) {
        Command.Builder command = Command.newBuilder().setId(id);
        command.getRestoreVolumesBuilder().setUnmarked(unmarked);
        return command.build();
    }

    public static Command createHistoryResume(String id) {
        return Command.newBuilder()
                .setId(id)
                .setResumeHistory(ResumeHistoryCommand.getDefaultInstance())
                .build();
    }

    public static Command createStart(String id) {
        return createStart(id, StartCommand.newBuilder());
    }

    public static Command createStart(String id, StartCommand.Builder start) {
        return Command.newBuilder().setId(id).setStart(start).build();
    }

    public static Command createStartByHold(String id, String hold) {
        return createStart(id, StartCommand.newBuilder().setHold(hold));
    }

    public static Command createStartByStopId(String id, String stopId) {
        return createStart(id, StartCommand.newBuilder().setStopId(stopId));
    }

    public static Command createReshard(String id, String range, Integer... shards) {
        return createReshard(id, range, List.of(shards));
    }

    public static Command createReshard(String id, String range, List<Integer> shards) {
        return Command.newBuilder()
                .setId(id)
                .setReshard(ReshardCommand.newBuilder().setRange(range).addAllTo(shards))
                .build();
    }

    public static Command createDrain(String id, int shard) {
        return Command.newBuilder()
                .setId(id)
                .setDrain(DrainCommand.newBuilder().setShard(shard))
                .build();
    }

    public static Command createAbort(String id, String job) {
        return createAbort(id, job, false);
    }

    public static Command createAbort(String id, String job, boolean waitCleanup) {
        return Command.newBuilder()
                .setId(id)
                .setAbort(AbortCommand.newBuilder().setJob(job).setWaitCleanup(waitCleanup))
                .build();
    }

    /** Resumes a job and removes its limits. */
    public static Command createResume(String id, String job) {
        return createJobUpdate(
                id,
                UpdateJobCommand.newBuilder()
                        .setJob(job)
                        .setPaused(false)
                        .setBytesPerSecond(0)
                        .setMaxConcurrentMoves(0));
    }

    public static Command createJobUpdate(String id, UpdateJobCommand.Builder update) {
        return Command.newBuilder().setId(id).setUpdateJob(update).build();
    }

    public static Command createRestoreBegin(String id, String backup, long expectedVersion) {
        return Command.newBuilder()
                .setId(id)
                .setBeginRestore(
                        BeginRestoreCommand.newBuilder().setBackup(backup).setExpectedVersion(expectedVersion))
                .build();
    }

    public static Command createRestoreFinish(String id, long version) {
        return Command.newBuilder()
                .setId(id)
                .setFinishRestore(EndRestoreCommand.newBuilder().setVersion(version))
                .build();
    }

    public static Command createRestoreAbandon(String id, long version) {
        return Command.newBuilder()
                .setId(id)
                .setAbandonRestore(EndRestoreCommand.newBuilder()
                        .setVersion(version)
                        .setMode(AbandonMode.ABANDON_MODE_ACCEPT_DATA_LOSS))
                .build();
    }

    public static Command createSettingsUpdate(String id, Settings.Builder settings) {
        return Command.newBuilder().setId(id).setUpdateSettings(settings).build();
    }

    public static Command createScheduleUpdate(String id, String... windows) {
        return createSettingsUpdate(
                id, Settings.newBuilder().setSchedule(DailyWindows.newBuilder().addAllWindows(List.of(windows))));
    }

    public static Command createUpgradeFinalization(String id) {
        return Command.newBuilder()
                .setId(id)
                .setFinalizeUpgrade(FinalizeUpgradeCommand.getDefaultInstance())
                .build();
    }

    public static Command createMaintenance(String id, String node, long durationMs) {
        return Command.newBuilder()
                .setId(id)
                .setMaintenance(MaintenanceCommand.newBuilder().setNode(node).setDurationMs(durationMs))
                .build();
    }

    public static Command createNodeChange(String id, ChangeNodeCommand.Builder change) {
        return Command.newBuilder().setId(id).setChangeNode(change).build();
    }
}
