package io.shardfence.coordinator.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.BackupEvent;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.FinishedBackup;
import io.shardfence.protocol.wire.KnownRepository;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.RecordBackupCommand;
import io.shardfence.protocol.wire.RowVersioning;
import io.shardfence.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The row version, which every directive carries, the finished backup with the latest cut, and the repositories in use. See journal/decisions/row-versions.md. */
public final class BackupActions {
    /** Every status lists them. A location that is used each night is never the least recently used of this many. */
    static final int MAX_REPOSITORY_COUNT = 32;

    private final ClusterState state;
    private final StateContext context;
    private final List<KnownRepository> repositories;
    private final BackupBases bases;
    private RowVersioning rowVersioning;
    private FinishedBackup lastBackup;
    private int nextCutPauseMs;

    BackupActions(ClusterState state, StateContext context, CoordinatorCheckpoint checkpoint) {
        this.state = state;
        this.context = context;
        rowVersioning = checkpoint.getRowVersioning();
        lastBackup = checkpoint.getLastBackup();
        nextCutPauseMs = checkpoint.getNextCutPauseMs();
        bases = new BackupBases(checkpoint);
        repositories = new ArrayList<>(checkpoint.getRepositoriesList());
    }

    public RowVersioning getRowVersioning() {
        return rowVersioning;
    }

    public Optional<FinishedBackup> findLastBackup() {
        return Optional.of(lastBackup).filter(backup -> !backup.getBackup().isEmpty());
    }

    /** A damaged backup is no recovery point, and the earlier ones may share its layers. */
    void recordDamage(String backupId) {
        if (Topologies.getClusterVersion(state.getTopology()) >= VersionRange.VERSION_9
                && backupId.equals(lastBackup.getBackup())) {
            lastBackup = FinishedBackup.getDefaultInstance();
        }
    }

    /** Returns the pause that recent cuts have needed, or 0 before the first. */
    public int getNextCutPauseMs() {
        return nextCutPauseMs;
    }

    void setNextCutPauseMs(int pauseMs) {
        nextCutPauseMs = pauseMs;
    }

    /** Returns the least recently used first. */
    public List<KnownRepository> listRepositories() {
        return List.copyOf(repositories);
    }

    /** Replaces the record of that location. The default instance changes nothing. */
    void recordRepository(KnownRepository repository) {
        if (repository.getLocation().isEmpty()) {
            return;
        }
        repositories.removeIf(known -> known.getLocation().equals(repository.getLocation()));
        repositories.add(repository);
        if (repositories.size() > MAX_REPOSITORY_COUNT) {
            repositories.remove(0);
        }
        publishRepositories();
    }

    /** The servers store the topology, so the records outlast the coordinators' disks. It changes only with a new location or id. */
    void publishRepositories() {
        Topology topology = state.getTopology();
        Map<String, String> idsByLocation = new TreeMap<>();
        repositories.forEach(known -> idsByLocation.put(known.getLocation(), known.getRepositoryId()));
        if (Topologies.getClusterVersion(topology) >= VersionRange.VERSION_9
                && !state.isRolledBack()
                && !idsByLocation.equals(topology.getRepositoryIdsMap())) {
            state.membership.publishTopology(
                    topology.toBuilder().clearRepositoryIds().putAllRepositoryIds(idsByLocation));
        }
    }

    /** Gives {@code checkpoint} the repositories of {@code topology}, which the servers have stored, in place of older records. */
    static void recoverRepositories(CoordinatorCheckpoint.Builder checkpoint, Topology topology) {
        if (topology.getRepositoryIdsCount() > 0) {
            checkpoint.clearRepositories();
            new TreeMap<>(topology.getRepositoryIdsMap())
                    .forEach((location, id) -> checkpoint
                            .addRepositoriesBuilder()
                            .setLocation(location)
                            .setRepositoryId(id));
        }
    }

    void saveCheckpoint(CoordinatorCheckpoint.Builder checkpoint) {
        checkpoint
                .setRowVersioning(rowVersioning)
                .setLastBackup(lastBackup)
                .setNextCutPauseMs(nextCutPauseMs)
                .addAllRepositories(repositories);
        bases.saveCheckpoint(checkpoint);
    }

    Outcome recordBackup(RecordBackupCommand command, ByteString newMarker) {
        if (command.getEvent() == BackupEvent.BACKUP_EVENT_BEGIN) {
            recordRepository(command.getRepository());
            rowVersioning = RowVersioning.newBuilder()
                    .setVersion(rowVersioning.getVersion() + 1)
                    .setMinBaseVersion(bases.beginBackup(command, rowVersioning.getVersion() + 1, context.timeUs))
                    .setMarker(rowVersioning.getVersion() == 0 ? newMarker : rowVersioning.getMarker())
                    .build();
            context.listener.onSettingsChanged();
        } else if (command.getEvent() == BackupEvent.BACKUP_EVENT_FINISH) {
            bases.finishBackup(command.getBackup(), context.timeUs);
            long cutTimeUs = command.getTimeUs() == 0 ? context.timeUs : Math.min(context.timeUs, command.getTimeUs());
            if (cutTimeUs >= lastBackup.getTimeUs()) {
                lastBackup = FinishedBackup.newBuilder()
                        .setBackup(command.getBackup())
                        .setTimeUs(cutTimeUs)
                        .build();
            }
        }
        return Outcomes.createOk().build();
    }
}
