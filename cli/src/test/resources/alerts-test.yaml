# For each alert, series that make it fire. `promtool test rules` runs this file, and no other alert may fire.
rule_files: [../../../../docs/operating/alerts.yaml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="shardfence",instance="a"}', values: '0x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceClusterUnreachable"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_shards{job="shardfence",instance="a"}', values: '3x60'}
      - {series: 'shardfence_shard_leader{job="shardfence",instance="a",shard="0"}', values: '1x60'}
      - {series: 'shardfence_shard_leader{job="shardfence",instance="a",shard="1"}', values: '0x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceShardUnavailable"}', value: 1}, {labels: '{alertname="ShardfenceNoCoordinatorLeader"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_shards{job="shardfence",instance="a"}', values: '1x60'}
      - {series: 'shardfence_shard_leader{job="shardfence",instance="a",shard="0"}', values: '1x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceNoCoordinatorLeader"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_rolled_back{job="shardfence",instance="a"}', values: '1x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceCoordinatorsRolledBack"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_incomplete_shards{job="shardfence",instance="a"}', values: '1x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceRangesLostRows"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_request_failures_total{job="shardfence",instance="a"}', values: '0+2x60'}
      - {series: 'shardfence_request_seconds_count{job="shardfence",instance="a"}', values: '0+100x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceRequestsFailing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_operations_total{job="shardfence",instance="a",result="overloaded"}', values: '0+2x60'}
      - {series: 'shardfence_operations_total{job="shardfence",instance="a",result="ok"}', values: '0+100x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceServersOverloaded"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_operation_seconds_bucket{job="shardfence",instance="a",kind="write",le="0.256"}', values: '0+90x60'}
      - {series: 'shardfence_operation_seconds_bucket{job="shardfence",instance="a",kind="write",le="0.512"}', values: '0+100x60'}
      - {series: 'shardfence_operation_seconds_bucket{job="shardfence",instance="a",kind="write",le="+Inf"}', values: '0+100x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceLatencyHigh"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_router_ready{job="shardfence",instance="a"}', values: '0x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceRouterNotReady"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_node_alive{job="shardfence",instance="a",node="b"}', values: '0x60'}
      - {series: 'shardfence_node_maintenance{job="shardfence",instance="a",node="b",zone=""}', values: '0x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceNodeDown"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_node_alive{job="shardfence",instance="a",node="b"}', values: '0x60'}
      - {series: 'shardfence_node_maintenance{job="shardfence",instance="a",node="b",zone="east"}', values: '0x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceZoneDown"}', value: 1}, {labels: '{alertname="ShardfenceNodeDown"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_repair_deferred_servers{job="shardfence",instance="a"}', values: '3x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceRepairDeferred"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_groups_without_spare{job="shardfence",instance="a"}', values: '3x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceNoSpareReplica"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_zone_dependent_groups{job="shardfence",instance="a"}', values: '3x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceZoneToleranceLost"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_unwitnessed_shards{job="shardfence",instance="a"}', values: '3x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceCommitWitnessesMissing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'up{job="shardfence",instance="a"}', values: '0x60'}
      - {series: 'up{job="shardfence",instance="b"}', values: '1x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceScrapeFailing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'up{job="shardfence",instance="alive"}', values: '0x60'}
      - {series: 'up{job="shardfence",instance="removed"}', values: '0x60'}
      - {series: 'up{job="shardfence",instance="b"}', values: '1x60'}
      - {series: 'shardfence_node_alive{job="shardfence",instance="b",node="alive"}', values: '1x60'}
      - {series: 'shardfence_node_alive{job="shardfence",instance="b",node="b"}', values: '1x60'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing",alertname="ShardfenceScrapeFailing"})
        eval_time: 40m
        exp_samples: [{labels: '{instance="alive"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_disk_used_ratio{job="shardfence",instance="a"}', values: '0.9x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceDiskFilling"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_disk_used_ratio{job="shardfence",instance="a"}', values: '1.01x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceDiskFull"}', value: 1}, {labels: '{alertname="ShardfenceDiskFilling"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_certificate_expiry_timestamp_seconds{job="shardfence",instance="a",file="node.crt"}', values: '86400x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceCertificateExpiring"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_build_info{job="shardfence",instance="a",version="1"}', values: '1x1500'}
      - {series: 'shardfence_build_info{job="shardfence",instance="a",version="2"}', values: '1x1500'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25h
        exp_samples: [{labels: '{alertname="ShardfenceUpgradeUnfinished"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_backup_schedule_overdue_seconds{job="shardfence",instance="a"}', values: '5x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceRecoveryPointMissed"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_backup_schedule_problems{job="shardfence",instance="a"}', values: '1x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceBackupScheduleFailing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_backup_age_seconds{job="shardfence",instance="a"}', values: '200000x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceBackupOverdue"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_restore_unfinished{job="shardfence",instance="a"}', values: '1x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceRestoreUnfinished"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_hold_age_seconds{job="shardfence",instance="a",hold="nightly",acknowledged="true"}', values: '30000x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceHoldForgotten"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_hold_age_seconds{job="shardfence",instance="a",stop_id="s",acknowledged="false"}', values: '40x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceStopDrainStuck"}', value: 1}]
  # One scrape meets a failover, after which an old hold awaits the witness shards.
  - interval: 1m
    input_series:
      - {series: 'shardfence_hold_age_seconds{job="shardfence",instance="a",stop_id="s",acknowledged="false"}', values: '_ _ 600 stale'}
    promql_expr_test:
      - expr: ALERTS{alertname="ShardfenceStopDrainStuck",alertstate="firing"}
        eval_time: 2m
        exp_samples: []
  - interval: 1m
    input_series:
      - {series: 'shardfence_job_remaining_chunks{job="shardfence",instance="a",job_id="d",kind="drain",state="running"}', values: '5x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceDrainJobStuck"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_longest_freeze_seconds{job="shardfence",instance="a"}', values: '20x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceChunkFrozen"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_clock_offset_seconds{job="shardfence",instance="a"}', values: '20x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceClockOffset"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_found_damaged_replicas_total{job="shardfence",instance="a"}', values: '0 1x59'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceReplicaDamaged"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_scrub_conflicting_shards{job="shardfence",instance="a"}', values: '1x60'}
      - {series: 'shardfence_damaged_replicas{job="shardfence",instance="a"}', values: '0x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceReplicasNotRepaired"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_scrub_saved_files{job="shardfence",instance="a"}', values: '1x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceReplicasDiffered"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'shardfence_scrub_age_seconds{job="shardfence",instance="a"}', values: '900000x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceScrubOverdue"}', value: 1}]
  # A zone in maintenance raises no alert.
  - interval: 1m
    input_series:
      - {series: 'shardfence_node_alive{job="shardfence",instance="a",node="b"}', values: '0x60'}
      - {series: 'shardfence_node_maintenance{job="shardfence",instance="a",node="b",zone="east"}', values: '1x60'}
      - {series: 'up{job="shardfence",instance="a"}', values: '1x60'}
      - {series: 'up{job="shardfence",instance="b"}', values: '0x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: []
  # Only coordinators run, and they have no leader.
  - interval: 1m
    input_series:
      - {series: 'shardfence_shards{job="shardfence",instance="a"}', values: '3x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="ShardfenceShardUnavailable"}', value: 1}, {labels: '{alertname="ShardfenceNoCoordinatorLeader"}', value: 1}]
