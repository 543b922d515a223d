# Where the time goes on separate machines

## Questions

No version since 0.5.0 has run on separate machines. One machine cannot answer these, because its servers share cores, a disk and loopback.

| Machines | Question |
|---|---|
| 12 servers | Does a cluster with ten shards a server, copysets and commit witnesses form and serve over TLS? What do a preload, a move and a backup cost a one-core server, and so how much data fits into a run on 400? |
| 400 servers | How far are a rebalance, a reshard, a repair, a backup and a restore from the hardware's limit, and is the cause computing, waiting or the tail? |
| 400 servers | What is the time to safe with 4,000 shards under each fault, and what did the slowest stop and write wait for? Are there elections without a fault? |
| 400 servers | Does a cut succeed across 4,000 shards under load? Do 400 routers carry the full load? |
