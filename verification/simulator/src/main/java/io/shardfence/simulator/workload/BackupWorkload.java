package io.shardfence.simulator.workload;

import io.shardfence.checker.BackupObservation;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BackupEvent;
import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CutAction;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.ShardCut;
import io.shardfence.protocol.wire.ShardEntryId;
import io.shardfence.protocol.wire.TakeCut;
import io.shardfence.protocol.wire.UploadCut;
import io.shardfence.routing.ClusterClient;
import io.shardfence.routing.ClusterCut;
import io.shardfence.routing.SnapshotSink;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.Violation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Takes one incremental backup after another, and records each for the checker. Each must also equal a full download
 * of its cut from some replica. It places no hold, so moves race with its cuts, and it discards a cut that they tear.
 */
public final class BackupWorkload {
    private static final long TIMEOUT_MS = 2_000;
    private static final long POLL_INTERVAL_MS = 20;

    /** The steps that a campaign must reach. */
    public enum Probe {
        CUT_FOLLOWED_BY_WRITE,
        INCREMENTAL_BACKUP,
        DELETE_BACKED_UP,
        DELETE_RECORDS_DROPPED,
        FOLLOWER_UPLOADED
    }

    private final SimulatedCluster cluster;
    private final Recorder recorder;
    private final RandomGenerator random;
    private final ClusterClient client;
    private final MemoryUploads uploads = new MemoryUploads();
    private Map<Integer, Long> baseRows = Map.of();
    private List<ShardEntryId> baseCuts = List.of();
    private int baseRowVersion;
    private boolean stopped;

    public BackupWorkload(SimulatedCluster cluster, Recorder recorder) {
        this.cluster = cluster;
        this.recorder = recorder;
        random = cluster.getScheduler().createRandom();
        client = cluster.startClient().client();
        scheduleBackup();
    }

    /** Begins no further backup. */
    public void stop() {
        stopped = true;
    }

    private void scheduleBackup() {
        if (!stopped) {
            cluster.getScheduler().schedule(Draws.drawLogUniform(random, 20, 2_000), () -> new Run().beginBackup());
        }
    }

    private final class Run {
        private final String id = recorder.createCommandId("backup");
        private final long invokeNs = recorder.readClockNs();
        private final Map<Integer, Long> rows = new TreeMap<>();
        private List<ShardCut> cuts = List.of();
        private long completeNs;
        private int pendingCount;
        private boolean failed;

        void beginBackup() {
            Command.Builder begin = Command.newBuilder().setId(id);
            begin.getRecordBackupBuilder().setBackup(id).setEvent(BackupEvent.BACKUP_EVENT_BEGIN);
            TakeCut request = TakeCut.newBuilder()
                    .setBackupId(id)
                    .setAttempt(1)
                    .setMaxPauseMs(Draws.pickInt(random, 0, 200, 200))
                    .build();
            // After a timeout the shards cut at different row versions, which must be harmless.
            client.sendAdminRequest(
                    AdminRequest.newBuilder().setCommand(begin).build(),
                    Draws.pickInt(random, 5, 2_000),
                    reply -> client.takeCut(
                            request, baseCuts, cluster.getTopology().getShardsCount(), TIMEOUT_MS, this::onCut));
        }

        private void onCut(ClusterCut cut) {
            completeNs = recorder.readClockNs();
            cuts = cut.oneInstant()
                    ? ClusterCut.refineShards(
                            cut.shards(), new ChunkSpace(cluster.getTopology().getChunkCount()))
                    : cut.shards();
            if (cut.oneInstant()
                    && MemoryUploads.claimsEveryChunkOnce(
                            cuts, cluster.getTopology().getChunkCount())) {
                if (!baseCuts.isEmpty() && !ClusterCut.continuesBase(cuts, baseCuts)) {
                    throw new Violation(
                            "IncrementIsExact",
                            "backup " + id + " does not continue its base, although no entry was lost");
                }
                pendingCount = cuts.size();
                cuts.forEach(shard -> pollUpload(shard, Draws.pickOne(random, shard.getNodesList())));
                return;
            } else if (cut.outcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_OK && !cut.oneInstant()) {
                cluster.hitProbe(Probe.CUT_FOLLOWED_BY_WRITE);
            }
            endRun();
        }

        private void pollUpload(ShardCut cut, int node) {
            cluster.getAllNodes().forEach(each -> each.setBackupWorkers(uploads));
            BackupQuery query = createQuery(cut)
                    .setUpload(UploadCut.newBuilder().setBaseRowVersion(baseRowVersion))
                    .build();
            client.sendBackupQuery(node, cut.getShard(), query, TIMEOUT_MS, result -> {
                if (!result.isOk()) {
                    finishShard(false);
                } else if (result.reply().getBackup().getProgress().getComplete()) {
                    if (node != cut.getNodes(0)) {
                        cluster.hitProbe(Probe.FOLLOWER_UPLOADED);
                    }
                    compareWithDownload(cut, mergePart(cut));
                } else {
                    cluster.getScheduler().schedule(POLL_INTERVAL_MS, () -> pollUpload(cut, node));
                }
            });
        }

        private Map<Integer, Long> mergePart(ShardCut cut) {
            MemoryUploads.Part part = uploads.getPart(id, cut.getShard());
            Map<Integer, Long> merged = MemoryUploads.mergePart(part, baseRows, recorder.getKeys());
            if (part.deletedKeys().stream().anyMatch(baseRows::containsKey)) {
                cluster.hitProbe(Probe.DELETE_BACKED_UP);
            }
            if (baseRowVersion > 0) {
                cluster.hitProbe(part.incremental() ? Probe.INCREMENTAL_BACKUP : Probe.DELETE_RECORDS_DROPPED);
            }
            rows.putAll(merged);
            return merged;
        }

        private void compareWithDownload(ShardCut cut, Map<Integer, Long> merged) {
            SnapshotSink.Header header = new SnapshotSink.Header(
                    "", cut.getShard(), cuts.size(), 0, List.of(id), 0, 0, cut.getChunksList(), 0, 0, List.of(0L));
            Map<Integer, Long> downloaded = new TreeMap<>();
            client.streamCut(cut.getNodes(0), createQuery(cut).build(), header, TIMEOUT_MS, new SnapshotSink() {
                @Override
                public void onOpen(SnapshotSink.Header opened) {}

                @Override
                public void onRows(List<Row> page, Runnable resume) {
                    MemoryUploads.addRows(page, downloaded);
                    resume.run();
                }

                @Override
                public void onComplete() {
                    if (!merged.equals(downloaded)) {
                        throw new Violation(
                                "ExactIncrement",
                                id + " has " + merged + " for shard " + cut.getShard() + ", whose cut has "
                                        + downloaded);
                    }
                    finishShard(true);
                }

                @Override
                public void onFailure(Outcome outcome) {
                    finishShard(true);
                }
            });
        }

        private void finishShard(boolean uploaded) {
            failed |= !uploaded;
            if (--pendingCount > 0) {
                return;
            }
            if (!failed) {
                recorder.getHistory().recordBackup(new BackupObservation(invokeNs, completeNs, rows));
                baseRows = rows;
                baseCuts = ClusterCut.listEntryIds(cuts);
                baseRowVersion =
                        cuts.stream().mapToInt(ShardCut::getRowVersion).min().orElseThrow();
            }
            endRun();
        }

        private void endRun() {
            for (ShardCut cut : cuts) {
                BackupQuery release =
                        createQuery(cut).setAction(CutAction.CUT_ACTION_RELEASE).build();
                cut.getNodesList()
                        .forEach(node ->
                                client.sendBackupQuery(node, cut.getShard(), release, TIMEOUT_MS, result -> {}));
            }
            scheduleBackup();
        }

        private BackupQuery.Builder createQuery(ShardCut cut) {
            return BackupQuery.newBuilder().setBackupId(id).setCutIndex(cut.getIndex());
        }
    }
}
