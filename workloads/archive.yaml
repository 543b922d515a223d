# The headline workload. One run yields every one-machine figure of the target table.
cluster:
  servers: 16
  shards: 400
  chunks: 1800000
  initial_shards: 100
data:
  keys: 1000000
  large_chunks:
    - {count: 512, size_mib: 1}
    - {count: 8, size_mib: 64}
phase_defaults:
  write_rate: 60000
phases:
  # Cold JVMs cannot take the full rate at once.
  - {name: warm-up, write_rate: 20000, stops: 20}
  - {name: stopped, balancer: false}
  - {name: rebalance, compare_to: stopped, renew_imbalance: true}
  - {name: rebalance-step-down, fault: step-down, compare_to: rebalance, renew_imbalance: true}
  - {name: moves-only, write_rate: 0, duration: 15s, renew_imbalance: true}
  - {name: none, duration: 150s, stops: 260, aborts: 40, backups: 1, renew_imbalance: true}
  - {name: step-down, fault: step-down, duration: 300s, stops: 260, aborts: 40, renew_imbalance: true}
  - {name: kill, fault: kill, duration: 300s, stops: 260, aborts: 40, renew_imbalance: true}
  - {name: pause, fault: pause, duration: 300s, stops: 260, aborts: 40, renew_imbalance: true}
  - {name: kill-server, fault: kill-server, fault_interval: 10s, duration: 100s, stops: 30, renew_imbalance: true}
  - {name: reshard, reshard_percent: 25}
  - {name: reshard-step-down, fault: step-down, reshard_percent: 25}
