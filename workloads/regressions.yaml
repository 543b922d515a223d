# The short form of `archive` that scripts/compare-builds runs. It has only settings that version 0.2.0 knows.
extends: archive
phases:
  - {name: warm-up, write_rate: 20000, duration: 15s, stops: 10}
  # Before most moves, so that a build that moves faster does not meet a more fragmented map.
  - {name: peak, balancer: false, duration: 6s, peak_concurrency: 4096}
  - {name: stopped, balancer: false, duration: 5s}
  - {name: rebalance, duration: 10s, compare_to: stopped}
  - {name: moves-only, write_rate: 0, duration: 4s, renew_imbalance: true}
  - {name: none, duration: 7s, stops: 25, renew_imbalance: true}
  - {name: kill, fault: kill, duration: 9s, stops: 15}
