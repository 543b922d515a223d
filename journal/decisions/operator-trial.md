# Installing and operating from the manual alone

## Problem

Each module had been tested alone. The full test command had never run, and no cluster had been operated from the manual
alone.

## Method

The README's two commands ran under an unprivileged account, from a fresh clone, with an empty Maven cache, on 2 cores, and without
Spin, Chromium and `redis-cli` on the `PATH`. Then a TLS cluster from `init` (3 coordinators, 4 servers in 3 zones) ran
from the archive, under continuous writes, through: new shards, three nightly backups, a throttled, paused, aborted and
repeated reshard, two drains, `hold-while`, windows, the loss and replacement of a machine with a server and a
coordinator, a rolling restart, and a restore into another cluster.

All 144,960 acknowledged writes read back. The writer saw no error reply, and one closed connection, when its own router
restarted. The restored cluster had the backup's 173,270 keys. The replies, exit codes and HTTP statuses that were tried
matched the documented ones.

## Findings

| Finding | Fix |
|---|---|
| The test command failed on lint warnings in two modules. | A later commit cleared them. |
| The full-size abort scenario failed: an election outlasted its 16 ms of aborts. | See below. |
| The unpacked Chromium lacked its ICU data, because `apt-get` skipped the installed `chromium-common`. | That package is always unpacked. |
| Nothing checked for Node.js before the last module's tests. | `install-tools` checks it first. |
| A removed node left the cluster file at once, so it could not restart while its replicas moved. | It stays, marked `leaving`, until a later `node` command finds it gone. |
| A replacement without `--zone` had no zone, and so could share a real zone with another replica. | It takes the zone of its host or of the old node, and `node add` requires one in a cluster with zones. |
| With a dead server and a dead coordinator, `status` showed nothing wrong. | It names them (`down_nodes`). |
| The token form came with "This page is out of date", for a missing and a wrong token alike. | Each has its own message. |
| `history` held every change in memory. | See below. |
| Without a quorum `stop` took 32.4 s, because its 30 s began after the JVM had started, and it blamed a dead coordinator instead of the silent one. The black-box check found this. | `stop` and `abort` count from the launcher's start, and a silent node is named first. |
| `audit` printed every unset argument; a replayed aborted job did not say how to begin it again. | Both texts changed. |
| The manual had a broken link, and did not mention the OpenAPI description. | A test checks the links. |

Not changed: a node that is added later is not in the certificate, so `curl` refuses its address until the certificate
is renewed or `node.shardfence.internal` is used. The dry run estimated 154 ms for a reshard that took 993 ms on the
overloaded machine. Node.js is not unpacked like the other tools: Debian 12 has version 18, and the tests were written
for 20.

## The slow election

The wrong guess was the new preference for long-running replicas. The messages showed otherwise: the first survivor
sent its pre-vote about 1 ms before the second saw the leader's connection close. The second refused, because it still
had a leader, and then waited its 20 ms stagger before it campaigned itself. The election took 25 ms instead of 4.

Widening the test's window would have hidden a real tail of `kill -9` failover. Instead a voter remembers the last
pre-vote that it refused for this reason, and answers it again if it loses its leader within the stagger. A pre-vote
binds nobody, so safety is unaffected. In the quiet simulated failover, the p99 after `kill -9` is now 4 ms; it
was 25 ms when last measured, some commits earlier.

## Commands at scale

`docs/performance.md` has the figures. No short command grew measurably from 1.8 to 18 million chunks. `drain` grows
with the chunks that it moves, and `SCAN` took 2.2 to 2.5 times as long.

The worst gap was `history`. Spreading 1.8 million chunks from 100 over 400 shards makes 1.35 million changes. With
205,911 changes, one run each, at a load average of about 100:

| | Whole list | Until `history \| head -1` ends | With a 64 MiB heap |
|---|---|---|---|
| Read all, then print | 8.1 s | 7.6 s | `OutOfMemoryError` |
| Print page by page | 7.1 s | 1.9 s | 8.2 s |

The output is identical. The remaining 35 µs for each change is spread over JSON parsing, binding and formatting in the
CLI; the coordinator serves a page of 10,000 in 31 ms. The optimizing compiler gave 6.2 s, which does not repay its cost
for the short commands, so it stays off.
