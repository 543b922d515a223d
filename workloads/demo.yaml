# What `shardfence demo` runs.
extends: small
cluster:
  shards: 9
  chunks: 131072
  initial_shards: 3
  max_concurrent_moves: 32
phase_defaults:
  write_rate: 300
phases:
  - {name: rebalance, fault: step-down, duration: 10s, stops: 6}
  - {name: backup, fault: kill, duration: 7s, stops: 2, backups: 1, cuts: 1}
  - {name: abort-reshard, fault: step-down, duration: 7s, aborts: 2}
  - {name: commit-reshard, fault: step-down, duration: 4s, reshard_percent: 5}
