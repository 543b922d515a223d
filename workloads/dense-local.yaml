# Large chunks on one machine. Scale it with --set data.rows_mib=N; it needs about 8 times that on disk.
extends: dense
cluster:
  servers: 16
  shards: 48
  chunks: 768
  initial_shards: 12
  initial_weights: []
phase_defaults:
  protocol: java
  write_rate: 20000
  insert_fraction: 0
phases:
  - {name: warm-up, balancer: false, duration: 10s}
  - {name: stopped, balancer: false, renew_imbalance: true, duration: 30s}
  - {name: rebalance, renew_imbalance: true, until_balanced: true, observation: 15s}
  - {name: abort, renew_balance: true, reshard_back: true, abort_after: 20s, observation: 30s}
  - {name: reshard, renew_balance: true, reshard_back: true, observation: 20s}
  - {name: stops, renew_imbalance: true, until_balanced: true, balance_timeout: 40s, stop_interval: 4s, compare_to: rebalance}
  - {name: none, renew_imbalance: true, duration: 30s, stops: 40, aborts: 5}
  - {name: step-down, renew_imbalance: true, duration: 45s, stops: 30, aborts: 5, fault: step-down}
  - {name: kill, renew_imbalance: true, duration: 45s, stops: 30, aborts: 5, fault: kill}
  - {name: pause, renew_imbalance: true, duration: 45s, stops: 30, aborts: 5, fault: pause}
