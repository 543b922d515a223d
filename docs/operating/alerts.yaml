# Example Prometheus alerts. Every coordinator exports the cluster's metrics, so their rules aggregate over instances.
groups:
  - name: shardfence
    rules:
      - alert: ShardfenceShardUnavailable
        expr: max(shardfence_unavailable_shards) > 0
        for: 15s
        annotations:
          summary: "{{ $value }} shards cannot acknowledge a write. `shardfence health` says why."
      - alert: ShardfenceRestoreUnfinished
        expr: max(shardfence_restore_unfinished) == 1
        annotations:
          summary: A restore runs or was interrupted, so the cluster refuses reads, writes and backups.
      - alert: ShardfenceRecoveryPointMissed
        expr: max(shardfence_backup_schedule_overdue_seconds) > 0
        for: 1m
        annotations:
          summary: The newest scheduled backup is older than `backup schedule --every` allows.
      - alert: ShardfenceBackupScheduleFailing
        expr: max(shardfence_backup_schedule_problems) > 0
        for: 15m
        annotations:
          summary: The backup schedule is suspended, or its last backup, verify or prune failed. `status` says why.
      - alert: ShardfenceBackupOverdue
        expr: max(shardfence_backup_age_seconds) > 36 * 3600
        annotations:
          summary: The newest finished backup is over 36 hours old, or there is none.
      - alert: ShardfenceNoCoordinatorLeader
        expr: absent(shardfence_term)
        for: 1m
        annotations:
          summary: No coordinator leads, so stop and abort cannot succeed. Reads and writes go on, except on frozen chunks.
      - alert: ShardfenceNoSpareReplica
        expr: min by (group) (shardfence_spare_replicas) < 1
        for: 2m
        annotations:
          summary: There is no usable spare replica in {{ $labels.group }}, so a failure or restart halts it. `shardfence health` says why.
      - alert: ShardfenceHoldForgotten
        expr: max by (hold) (shardfence_hold_age_seconds) > 6 * 3600
        annotations:
          summary: Hold {{ $labels.hold }} has stopped all moves for 6 hours. `shardfence status` shows the command that releases it.
      - alert: ShardfenceClockOffset
        expr: max(shardfence_clock_offset_seconds) > 0
        for: 1m
        annotations:
          summary: A coordinator's clock differs from the cluster time. `shardfence status` names it.
      - alert: ShardfenceStopDrainStuck
        expr: max by (stop_id) (shardfence_hold_age_seconds{acknowledged="false"}) > 30
        annotations:
          summary: Stop {{ $labels.stop_id }} waits for a shard. A retry of that id names the shard.
      - alert: ShardfenceDrainJobStuck
        expr: >
          max by (job_id) (shardfence_job_remaining_chunks{kind="drain", state="running"})
          >= max by (job_id) (shardfence_job_remaining_chunks{kind="drain", state="running"} offset 30m)
        annotations:
          summary: Drain {{ $labels.job_id }} has moved no chunk in 30 minutes.
      - alert: ShardfenceChunkFrozen
        expr: shardfence_longest_freeze_seconds > 15
        annotations:
          summary: A chunk on {{ $labels.instance }} serves no reads or writes. Its shard needs the coordinator leader.
      - alert: ShardfenceReplicaDamaged
        expr: increase(shardfence_found_damaged_replicas_total[1h]) > 0
        annotations:
          summary: A replica on {{ $labels.instance }} had damaged rows. Check that machine's disk and memory.
      - alert: ShardfenceReplicasNotRepaired
        expr: max(shardfence_scrub_conflicting_shards + shardfence_damaged_replicas) > 0
        for: 15m
        annotations:
          summary: Rows cannot be read because their replicas differ, or a damaged one gets no snapshot. `shardfence scrub status` names them.
      - alert: ShardfenceReplicasDiffered
        expr: max(shardfence_scrub_saved_files) > 0
        annotations:
          summary: Replicas held different rows, and each has saved its own. `shardfence scrub status` names the files to compare and delete.
      - alert: ShardfenceScrubOverdue
        expr: max(shardfence_scrub_age_seconds) > 10 * 86400
        annotations:
          summary: A shard's replicas have not been compared for 10 days. The scrub waits while a replica is not usable.
