# Full chunks on 400 machines, for --cluster with --loader-count. Every phase has a fixed length, so that the loaders
# stay in step. A script on the coordinators injects the faults of the phases kill and pause.
extends: dense
cluster:
  servers: 400
  shards: 400
  chunks: 6400
  initial_shards: 100
  initial_weights: []
data:
  rows_mib: 204800
phase_defaults:
  write_rate: 60000
phases:
  - {name: warm-up, balancer: false, duration: 20s}
  - {name: stopped, balancer: false, duration: 30s}
  - {name: none, duration: 60s, stop_interval: 0.5s}
  - {name: step-down, fault: step-down, duration: 60s, stop_interval: 0.7s}
  - {name: kill, fault: external, duration: 60s, stop_interval: 0.7s}
  - {name: pause, fault: external, duration: 60s, stop_interval: 0.7s}
  - {name: rebalance, duration: 30s, observation: 15s}
