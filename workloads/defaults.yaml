# Every setting of a workload, with its default. verification/bench/README.md describes them.
cluster:
  coordinators: 3
  servers: 3
  shards: 9
  chunks: 4096
  initial_shards: 3
  initial_weights: []
  max_concurrent_moves: 250
data:
  keys: 100000
  rows_mib: 0
  verify_percent: 100
  value_bytes: 256
  value_format: random
  preload_keys: false
  large_chunks: []
phase_defaults:
  lead_in: 0s
  duration: 30s
  observation: 0s
  write_rate: 1000
  peak_concurrency: 0
  zipf_exponent: 0.99
  insert_fraction: 0
  reads_per_write: 0.1
  moving_fraction: 0.1
  protocol: java
  balancer: true
  renew_imbalance: false
  renew_balance: false
  until_balanced: false
  balance_timeout: 0s
  fault: none
  fault_interval: 3s
  stops: 0
  stop_interval: 0s
  stops_per_ownership_check: 1
  aborts: 0
  backups: 0
  cuts: 0
  reshard_percent: 0
  repeat_reshard: false
  reshard_back: false
  abort_after: 0s
  rebuild: false
  compare_to: ""
phases: []
