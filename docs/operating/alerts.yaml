# Prometheus alerts for Shardfence. Each cluster needs its own scrape job, whose name begins with "shardfence".
# A critical alert needs someone now, and a warning within a working day. Prefix each runbook_url with where you keep the manual.
# Every coordinator exports the cluster's metrics, so their rules aggregate over instances.
groups:
  - name: shardfence
    rules:
      - alert: ShardfenceClusterUnreachable
        expr: max by (job) (up{job=~"shardfence.*"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Prometheus reaches no node. The whole cluster may be down."
          runbook_url: docs/operating/runbooks.md#shardfenceclusterunreachable
      - alert: ShardfenceShardUnavailable
        expr: |
          (
            max by (job) (shardfence_unavailable_shards)
            or max by (job) (shardfence_shards) - sum by (job) (max by (job, shard) (shardfence_shard_leader))
            or max by (job) (shardfence_shards)
          ) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards cannot acknowledge a write, so requests for their keys fail."
          runbook_url: docs/operating/runbooks.md#shardfenceshardunavailable
      - alert: ShardfenceNoCoordinatorLeader
        expr: count by (job) (shardfence_shards) unless count by (job) (shardfence_term)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No coordinator leader answers, so stop, abort, repairs and backups cannot succeed. ShardfenceShardUnavailable says whether the shards serve."
          runbook_url: docs/operating/runbooks.md#shardfencenocoordinatorleader
      - alert: ShardfenceCoordinatorsRolledBack
        expr: max by (job) (shardfence_rolled_back) == 1
        labels: {severity: critical}
        annotations:
          summary: "The coordinators have lost entries, and refuse every stop, job and change of a node."
          runbook_url: docs/operating/runbooks.md#shardfencecoordinatorsrolledback
      - alert: ShardfenceRangesLostRows
        expr: sum by (job) (shardfence_incomplete_shards) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have ranges that lost rows, so requests for the missing rows fail, and so do backups."
          runbook_url: docs/operating/runbooks.md#shardfencerangeslostrows
      - alert: ShardfenceRequestsFailing
        expr: |
          sum by (job) (rate(shardfence_request_failures_total[2m]))
          / sum by (job) (rate(shardfence_request_seconds_count[2m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the requests of Redis clients fail."
          runbook_url: docs/operating/runbooks.md#shardfencerequestsfailing
      - alert: ShardfenceServersOverloaded
        expr: |
          sum by (job) (rate(shardfence_operations_total{result="overloaded"}[2m]))
          / sum by (job) (rate(shardfence_operations_total[2m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The servers refuse {{ $value | humanizePercentage }} of all attempts as overloaded."
          runbook_url: docs/operating/runbooks.md#shardfenceserversoverloaded
      - alert: ShardfenceLatencyHigh
        expr: |
          histogram_quantile(0.99, sum by (job, kind, le) (rate(shardfence_request_seconds_bucket[2m]))) > 0.25
          or histogram_quantile(0.99, sum by (job, kind, le) (rate(shardfence_operation_seconds_bucket[2m]))) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The slowest 1% of {{ $labels.kind }}s take {{ $value | humanizeDuration }}."
          runbook_url: docs/operating/runbooks.md#shardfencelatencyhigh
      - alert: ShardfenceRouterNotReady
        expr: shardfence_router_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The router on {{ $labels.instance }} is cut off from its cluster, or is not verified."
          runbook_url: docs/operating/runbooks.md#shardfencerouternotready
      - alert: ShardfenceNodeDown
        expr: |
          max by (job, node) (shardfence_node_alive) == 0
          unless max by (job, node) (shardfence_node_maintenance) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is down. This lasts until it returns or is removed."
          runbook_url: docs/operating/runbooks.md#shardfencenodedown
      - alert: ShardfenceZoneDown
        expr: |
          max by (job, zone) (
            (shardfence_node_maintenance{zone!=""} == 0) + on (job, instance, node) group_left shardfence_node_alive
          ) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Every node of zone {{ $labels.zone }} that is not in maintenance is down."
          runbook_url: docs/operating/runbooks.md#shardfencezonedown
      - alert: ShardfenceRepairDeferred
        expr: max by (job) (shardfence_repair_deferred_servers) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} servers fell silent together. Their repair begins after an hour, or with `shardfence repair approve`."
          runbook_url: docs/operating/runbooks.md#shardfencerepairdeferred
      - alert: ShardfenceNoSpareReplica
        expr: max by (job) (shardfence_groups_without_spare) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups have no usable spare replica, so one more failure or restart halts them."
          runbook_url: docs/operating/runbooks.md#shardfencenosparereplica
      - alert: ShardfenceZoneToleranceLost
        expr: max by (job) (shardfence_zone_dependent_groups) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups would lose their quorum with one zone."
          runbook_url: docs/operating/runbooks.md#shardfencezonetolerancelost
      - alert: ShardfenceCommitWitnessesMissing
        expr: max by (job) (shardfence_unwitnessed_shards) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have no commit witnesses, so a power cut that one machine does not survive would need an operator."
          runbook_url: docs/operating/runbooks.md#shardfencecommitwitnessesmissing
      - alert: ShardfenceScrapeFailing
        expr: |
          up{job=~"shardfence.*"} == 0
          and on (job) max by (job) (up) == 1
          unless (
            # While the coordinators answer, a node that they do not report as alive is down or removed.
            up and on (job) shardfence_node_alive
            unless on (job, instance) label_replace(max by (job, node) (shardfence_node_alive) == 1, "instance", "$1", "node", "(.*)")
          )
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}, and no coordinator reports it as down."
          runbook_url: docs/operating/runbooks.md#shardfencescrapefailing
      - alert: ShardfenceDiskFilling
        expr: shardfence_disk_used_ratio > 0.85
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is {{ $value | humanizePercentage }} full."
          runbook_url: docs/operating/runbooks.md#shardfencediskfilling
      - alert: ShardfenceDiskFull
        expr: shardfence_disk_used_ratio >= 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full. A shard with two full disks refuses writes."
          runbook_url: docs/operating/runbooks.md#shardfencediskfull
      - alert: ShardfenceCertificateExpiring
        expr: min by (job, file) (shardfence_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.file }} expires in {{ $value | humanizeDuration }} on some node. Then no new connection succeeds."
          runbook_url: docs/operating/runbooks.md#shardfencecertificateexpiring
      - alert: ShardfenceUpgradeUnfinished
        expr: |
          count by (job) (count by (job, version) (shardfence_build_info)) > 1
          or min by (job) (shardfence_max_cluster_version) > max by (job) (shardfence_active_cluster_version)
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "For a day the nodes have run different releases, or an upgrade has not been finalized."
          runbook_url: docs/operating/runbooks.md#shardfenceupgradeunfinished
      - alert: ShardfenceRecoveryPointMissed
        expr: max by (job) (shardfence_backup_schedule_overdue_seconds) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The newest scheduled backup is {{ $value | humanizeDuration }} older than `backup schedule --every` allows."
          runbook_url: docs/operating/runbooks.md#shardfencerecoverypointmissed
      - alert: ShardfenceBackupScheduleFailing
        expr: max by (job) (shardfence_backup_schedule_problems) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The backup schedule is suspended, or its last backup, verify or prune failed."
          runbook_url: docs/operating/runbooks.md#shardfencebackupschedulefailing
      - alert: ShardfenceBackupOverdue
        expr: max by (job) (shardfence_backup_age_seconds) > 36 * 3600
        labels: {severity: critical}
        annotations:
          summary: "The newest finished backup is over 36 hours old, or there is none."
          runbook_url: docs/operating/runbooks.md#shardfencebackupoverdue
      - alert: ShardfenceRestoreUnfinished
        expr: max by (job) (shardfence_restore_unfinished) == 1
        labels: {severity: critical}
        annotations:
          summary: "A restore runs or was interrupted, so the cluster refuses reads, writes and backups."
          runbook_url: docs/operating/runbooks.md#shardfencerestoreunfinished
      - alert: ShardfenceHoldForgotten
        expr: max by (job, hold) (shardfence_hold_age_seconds) > 6 * 3600
        labels: {severity: warning}
        annotations:
          summary: "Hold {{ $labels.hold }} has stopped all moves for 6 hours."
          runbook_url: docs/operating/runbooks.md#shardfenceholdforgotten
      - alert: ShardfenceStopDrainStuck
        expr: max by (job, stop_id) (shardfence_hold_age_seconds{acknowledged="false"})
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Stop {{ $labels.stop_id }} waits for a shard, so snapshots are not yet safe."
          runbook_url: docs/operating/runbooks.md#shardfencestopdrainstuck
      - alert: ShardfenceDrainJobStuck
        expr: |
          max by (job, job_id) (shardfence_job_remaining_chunks{kind="drain", state="running"})
          >= max by (job, job_id) (shardfence_job_remaining_chunks{kind="drain", state="running"} offset 30m)
        labels: {severity: warning}
        annotations:
          summary: "Drain {{ $labels.job_id }} has moved no chunk in 30 minutes."
          runbook_url: docs/operating/runbooks.md#shardfencedrainjobstuck
      - alert: ShardfenceChunkFrozen
        expr: shardfence_longest_freeze_seconds > 15
        labels: {severity: critical}
        annotations:
          summary: "A chunk on {{ $labels.instance }} serves no reads or writes."
          runbook_url: docs/operating/runbooks.md#shardfencechunkfrozen
      - alert: ShardfenceClockOffset
        expr: max by (job) (shardfence_clock_offset_seconds) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A coordinator's clock differs from the cluster time by {{ $value | humanizeDuration }}."
          runbook_url: docs/operating/runbooks.md#shardfenceclockoffset
      - alert: ShardfenceReplicaDamaged
        expr: increase(shardfence_found_damaged_replicas_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A replica on {{ $labels.instance }} had damaged rows."
          runbook_url: docs/operating/runbooks.md#shardfencereplicadamaged
      - alert: ShardfenceReplicasNotRepaired
        expr: max by (job) (shardfence_scrub_conflicting_shards + shardfence_damaged_replicas) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "Rows cannot be read because their replicas differ, or a damaged replica gets no snapshot."
          runbook_url: docs/operating/runbooks.md#shardfencereplicasnotrepaired
      - alert: ShardfenceReplicasDiffered
        expr: max by (job) (shardfence_scrub_saved_files) > 0
        labels: {severity: warning}
        annotations:
          summary: "Servers have saved rows in saved-rows/, because replicas differed or `recover` took chunks from a shard."
          runbook_url: docs/operating/runbooks.md#shardfencereplicasdiffered
      - alert: ShardfenceScrubOverdue
        expr: max by (job) (shardfence_scrub_age_seconds) > 10 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A shard's replicas have not been compared for 10 days."
          runbook_url: docs/operating/runbooks.md#shardfencescruboverdue
