# Full chunks on 12 machines, for --cluster with --sampler-port. It uses only RESP and HTTP, so it drives any version.
# Each phase first restores the placement that it needs, so any selection of phases runs on a cluster that has the rows.
cluster:
  servers: 12
  shards: 12
  chunks: 240
  # The shards whose replicas are on the first six servers.
  initial_weights: [1, 1, 0, 0, 1, 1, 0, 0, 1, 1, 0, 0]
data:
  rows_mib: 8192
  value_bytes: 1024
phase_defaults:
  protocol: resp
  write_rate: 6000
  insert_fraction: 0.5
  moving_fraction: 0
  lead_in: 3s
  duration: 2s
phases:
  - {name: warm-up, balancer: false, duration: 10s}
  - {name: stopped, balancer: false, renew_imbalance: true, duration: 30s}
  - {name: rebalance, renew_imbalance: true, until_balanced: true, observation: 15s}
  - {name: abort, renew_balance: true, reshard_back: true, abort_after: 20s, observation: 30s}
  - {name: reshard, renew_balance: true, reshard_back: true, observation: 20s}
  - {name: stops, renew_imbalance: true, until_balanced: true, balance_timeout: 40s, stop_interval: 4s, compare_to: rebalance}
  - {name: time-to-safe, renew_imbalance: true, until_balanced: true, balance_timeout: 30s, stop_interval: 0.5s}
  - {name: step-down, renew_imbalance: true, until_balanced: true, balance_timeout: 90s, fault: step-down, compare_to: rebalance}
  - {name: no-load, renew_imbalance: true, until_balanced: true, write_rate: 0, lead_in: 0s, observation: 15s}
  # Last, because it removes a server from the cluster.
  - {name: rebuild, balancer: false, rebuild: true, observation: 10s}
