# Growth with the machines, up to 1,000

## Questions

[Two runs on 400 one-core servers](where-the-time-goes.md) had small chunks and no idle processor time. One machine cannot answer the questions that they left, because its servers share cores, a disk and loopback.

| Machines | Question |
|---|---|
| 12, then 48 servers of 4 cores | With full chunks and equal rows for each server, do moves, repair, backup and restore reach three times the rate? What limits a recipient that has idle cores? How does 0.6.2 do on the same 12? |
| 400 servers of 2 cores | What is the time to safe beside 250 full chunks, under each fault? What do users see of a silent death during a rebalance, and of a power cut that one machine does not survive? Do a backup with default settings, a schedule and a prune succeed across 4,000 shards? Does RESP carry the full load from a cold start? |
| 1,000 machines | Does the cluster form, keep its leader without a fault, and cut about 10,000 shards? Is the time to safe within 1.5 times that of 400? |
