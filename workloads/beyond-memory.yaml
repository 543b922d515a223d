# Three servers that each hold every row. Set data.rows_mib to at least three times a server's memory.
# With --cluster, leave out the phase restart. Pass --set data.value_format=json for compressible rows.
extends: dense
cluster:
  servers: 3
  shards: 12
  chunks: 240
  initial_shards: 10
  initial_weights: []
data:
  rows_mib: 12288
phase_defaults:
  write_rate: 2000
  zipf_exponent: 0
  reads_per_write: 0.5
phases:
  - {name: warm-up, balancer: false, duration: 10s}
  - {name: stopped, balancer: false, renew_imbalance: true, duration: 60s}
  - {name: overwrites, balancer: false, write_rate: 10000, insert_fraction: 0, reads_per_write: 0.05, duration: 300s}
  - {name: reads, balancer: false, write_rate: 100, reads_per_write: 40, duration: 30s}
  - {name: rebalance, renew_imbalance: true, until_balanced: true, observation: 15s}
  - {name: abort, renew_balance: true, reshard_back: true, abort_after: 20s, observation: 30s}
  - {name: reshard, renew_balance: true, reshard_back: true, observation: 30s}
  - {name: restart, balancer: false, fault: kill-server, fault_interval: 30s, duration: 60s}
