package io.shardfence.server.metrics;

import io.shardfence.httpapi.ProtoTrees;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.BackupScheduleState;
import io.shardfence.protocol.wire.Forecast;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.NodeSummary;
import io.shardfence.protocol.wire.ScrubStatus;
import io.shardfence.protocol.wire.ShardSummary;
import io.shardfence.protocol.wire.ShardsReply;
import io.shardfence.protocol.wire.StatusReply;

/** What the coordinator leader knows of the whole cluster. */
public final class ClusterMetrics {
    private ClusterMetrics() {}

    public static void addStatusMetrics(MetricSet metrics, StatusReply status) {
        metrics.addGauge(
                "unavailable_shards", "Shards that cannot acknowledge a write.", status.getUnavailableShardCount());
        metrics.addGauge(
                "restore_unfinished",
                "1 while a restore runs or is interrupted.",
                Restores.isUnfinished(status.getRestore()) ? 1 : 0);
        metrics.addGauge("term", "The coordinator's Raft term.", (double) status.getTerm());
        metrics.addGauge("map_version", "The version of the chunk map.", (double) status.getMapVersion());
        metrics.addGauge(
                "balanced",
                "1 if every shard is available and the balancer has nothing to move.",
                status.getBalanced() ? 1 : 0);
        metrics.addGauge("moves_in_flight", "Moves that hold a slot.", status.getMovesInFlight());
        metrics.addCounter("moves_committed", "Moves committed.", (double) status.getMovesCommitted());
        metrics.addCounter("moved_chunks", "Chunks of committed moves.", (double) status.getChunksMoved());
        metrics.addCounter("moved_bytes", "Bytes of committed moves.", (double) status.getBytesMoved());
        metrics.addGauge(
                "backup_age_seconds",
                "Time since the cut of the last backup that finished, or since 1970 if none has or a job has found it damaged.",
                Math.max(0, status.getTimeUs() - status.getLastBackup().getTimeUs()) / 1e6);
        metrics.addGauge(
                "recovery_point_timestamp_seconds",
                "The cut of the last backup that finished, or 0 if none has or a job has found it damaged. The loss of the cluster would lose the later writes.",
                (double) status.getLastBackup().getTimeUs() / 1e6);
        metrics.addGauge("rolled_back", "1 while the coordinators have lost entries.", status.getRolledBack() ? 1 : 0);
        metrics.addGauge(
                "unwitnessed_shards",
                "Shards without commit witnesses, in a cluster of at least five servers.",
                status.getUnwitnessedShardCount());
        metrics.addGauge(
                "repair_deferred_servers",
                "Silent servers whose repair waits for an approval.",
                status.getDeferredServersCount());
        addScheduleMetrics(metrics, status);
        addScrubMetrics(metrics, status.getScrub(), status.getTimeUs());
        metrics.addGauge(
                "clock_offset_seconds",
                "The largest difference between a coordinator's clock and the cluster time, or 0 up to 10 s.",
                status.getClockOffsetsList().stream()
                        .mapToDouble(offset -> Math.abs(offset.getOffsetMs() / 1e3))
                        .max()
                        .orElse(0));
        for (Hold hold : status.getHoldsList()) {
            metrics.addGauge(
                    "hold_age_seconds",
                    "Time since the stop that placed a hold.",
                    Math.max(0, status.getTimeUs() - hold.getSinceUs()) / 1e6,
                    "hold",
                    hold.getName(),
                    "stop_id",
                    hold.getStopId(),
                    "acknowledged",
                    String.valueOf(hold.getAcknowledged()));
        }
        addForecast(
                metrics,
                "repair",
                status.getReplicaForecast(),
                status.hasReplicaForecast() && !status.getReplicaForecast().hasFinishTimeUs());
        addForecast(metrics, "balancer", status.getBalancerForecast(), status.hasBalancerWaitingFor());
        for (Job job : status.getActiveJobsList()) {
            addForecast(metrics, "job", job.getForecast(), job.hasWaitingFor(), "job_id", job.getId());
            metrics.addGauge(
                    "job_remaining_chunks",
                    "Chunks that an active job has yet to copy or move.",
                    job.getProgress().getChunksTotal() - job.getProgress().getChunksDone(),
                    "job_id",
                    job.getId(),
                    "kind",
                    job.getKind(),
                    "state",
                    ProtoTrees.formatEnum(job.getState()));
        }
    }

    public static void addShardMetrics(MetricSet metrics, ShardsReply reply) {
        for (ShardSummary shard : reply.getShardsList()) {
            String number = String.valueOf(shard.getShard());
            metrics.addGauge("shard_chunks", "Chunks that a shard owns.", shard.getChunkCount(), "shard", number);
            metrics.addGauge("shard_bytes", "Bytes of a shard's rows.", (double) shard.getByteCount(), "shard", number);
            addSpareReplicas(metrics, shard.getShard(), shard.getSpareReplicaCount());
        }
        addSpareReplicas(metrics, Groups.COORDINATOR, reply.getSpareCoordinatorCount());
        metrics.addGauge(
                "groups_without_spare",
                "Groups that fail the health check, because they are unavailable or have no spare replica.",
                reply.getHealth().getProblemCount());
        metrics.addGauge(
                "zone_dependent_groups",
                "Groups that serve, but would not after the loss of one zone.",
                reply.getZoneDependentGroupCount());
        for (NodeSummary node : reply.getNodesList()) {
            metrics.addGauge(
                    "node_maintenance",
                    "1 while a node is in maintenance.",
                    node.hasMaintenanceEndTimeUs() ? 1 : 0,
                    "node",
                    node.getName(),
                    "zone",
                    node.getZone());
            metrics.addGauge(
                    "node_alive",
                    "1 if the coordinator leader hears a node.",
                    node.getAlive() ? 1 : 0,
                    "node",
                    node.getName());
        }
    }

    private static void addForecast(
            MetricSet metrics, String owner, Forecast forecast, boolean isWaiting, String... labels) {
        metrics.addGauge(
                owner + "_remaining_bytes",
                "Bytes that the " + owner + " has yet to copy.",
                (double) forecast.getBytesRemaining(),
                labels);
        metrics.addGauge(
                owner + "_bytes_per_second",
                "The " + owner + "'s recent copy rate.",
                (double) forecast.getBytesPerSecond(),
                labels);
        metrics.addGauge(
                owner + "_finish_timestamp_seconds",
                "When the " + owner + " is expected to finish, or 0 if that is unknown.",
                (double) forecast.getFinishTimeUs() / 1e6,
                labels);
        metrics.addGauge(
                owner + "_waiting", "1 while the " + owner + " names a reason to wait.", isWaiting ? 1 : 0, labels);
    }

    private static void addScrubMetrics(MetricSet metrics, ScrubStatus scrub, long nowUs) {
        metrics.addGauge(
                "scrub_age_seconds",
                "The longest time since a shard completed a pass of the scrub, or began its first.",
                scrub.hasOldestPassTimeUs() ? Math.max(0, nowUs - scrub.getOldestPassTimeUs()) / 1e6 : 0);
        metrics.addCounter("scrub_outvoted_replicas", "Replicas that the scrub found wrong, and had rebuilt.", (double)
                scrub.getOutvotedReplicaCount());
        metrics.addCounter(
                "copy_mismatches", "Batches of moves and backups that a second replica did not confirm.", (double)
                        scrub.getCopyMismatchCount());
        metrics.addGauge(
                "scrub_conflicting_shards",
                "Shards with unreadable rows, because their replicas differ and nothing decides.",
                scrub.getConflictingShardCount());
        metrics.addGauge(
                "scrub_saved_files",
                "Files of rows that the scrub or a recovery has saved, and that no operator has deleted.",
                scrub.getSavedFileCount());
        metrics.addGauge(
                "damaged_replicas",
                "Replicas with damaged rows that wait for a snapshot.",
                scrub.getDamagedReplicaCount());
    }

    private static void addSpareReplicas(MetricSet metrics, int group, int spareCount) {
        metrics.addGauge(
                "spare_replicas",
                "Replicas of a group that can acknowledge a write, beyond its quorum.",
                spareCount,
                "group",
                Groups.formatName(group));
    }

    private static void addScheduleMetrics(MetricSet metrics, StatusReply status) {
        BackupScheduleState record = status.getBackupSchedule();
        long cutTimeUs = record.getCutTimeUs() != 0 ? record.getCutTimeUs() : record.getSetTimeUs();
        metrics.addGauge(
                "backup_schedule_overdue_seconds",
                "By how much the newest scheduled backup's cut is older than the schedule allows, or 0.",
                status.hasBackupSchedule()
                        ? Math.max(
                                0,
                                (status.getTimeUs() - cutTimeUs) / 1e6
                                        - record.getSchedule().getEveryMs() / 1e3)
                        : 0);
        metrics.addGauge(
                "backup_schedule_problems",
                "A suspension of the backup schedule, and the kinds of its jobs that last failed.",
                record.getProblemsCount());
    }
}
