# The independent check of version 0.4.0

## Problem

Version 0.3.0 passed the [black-box check](black-box-check.md), yet one flipped bit destroyed a shard: the check damaged no table file and never ran beside a dead server
for long. Version 0.4.0 also makes new promises. A model that wrote none of the product listed them from the manual, extended `verification/blackbox`, and ran it.
It read product code only to find files, JSON fields and log lines, to learn why a group had resumed, and to explain an exit.

| Promise that had no check | Check |
|---|---|
| A backup to a repository is one instant of the cluster | Each backup is exported, and becomes a read of every key. All of them lie after the start of the newest write that it holds. |
| `prune`, `verify` and `restore` of a repository | The restored rows must equal the export. |
| A flipped bit costs no row and no process | Scenario `dense-damage`. Every run now ends with a scrub, which extends the final read to the followers. |
| A group waits for a dead server, and `status` says so | Scenario `dense-dead-server` |
| Survivors resume after a revocation or by a shutdown token, which works once | Scenario `dead-voter`, with old and empty disks |

[Its README](../../verification/blackbox/README.md#promises) has the whole list, and the promises that it does not check.

## Findings

No run lost a row or got a wrong answer. Commits after 254f3368 were not checked.

1. **A bit that flips in a received file, between its verification and its ingestion, can end the server. This is open.** RocksDB reads the first block and the index
   when it ingests, and the error was fatal. It happens in copies and in rebuilds. The message also told the operator to discard the data directory. Commit 20a5eb98
   deletes the file and corrects the message, but the process still exits, so **`dense-damage` fails** whenever a flip hits those blocks. The scenario was left as strict.
   After each of two such exits a restart recovered, 3,000 rows were right, and the scrub was clean.
2. Twice the exit said `cannot ingest ...: No such file or directory`, during a rebuild on a server whose received files were being damaged. The untested guess is that two threads
   call `Ingestion.loadRange`: one deletes the damaged file, and the other's error is reported. A restart recovered both times.
3. A flip elsewhere in a verified file is ingested unnoticed, and later costs a rebuild of the replica, like any damage to a stored file.
4. A client that half-closes directly after a `SET` now gets an error, but its write is rarely applied: at least 43 of 50 were refused.

## On separate machines

Twelve virtual machines of 4 cores ran twelve servers and five coordinators, with the shards and chunks of `dense`. A thirteenth ran two loads at once, and SeaweedFS as the repository:

- `bench --workload dense`, with 1.5 GiB of rows and one phase of 6,000 writes/s for 400 s. The project's own checker judged its history.
- The black-box recorder, with 2 GiB of its own rows, stops, reshards, aborts, backups and a step-down every 3 s. Its record is the independent one.

The rows were loaded on 2b018211, which also supplied the command line. Every live node ran 254f3368 from the first power cut of all machines, and the first commit of a move followed that cut.
A power cut drops unsynced writes. A server that exited with 1 was restarted after 3 s.

| Time | Fault | Seen |
|---|---|---|
| Throughout | One bit in a tenth of all exports, and in 15% of the files that arrive at two servers: at least 333 and 153 flips | Eight exits (findings 1 and 2), and rebuilds (finding 3) |
| 60 s | Power cut of an empty server | |
| 85 s | Power cut of all. One machine, with a server and a coordinator, never returns. | Its three shards waited, and did not answer. `status` named exactly those, the server and the remedy. `health` exited 3. `recover --trust-disks` resumed them. |
| 140 s | Power cut of a server and a coordinator | |
| 170 s | Power cut of a survivor of the dead server, during the repair | Its shards resumed without an operator |
| 220 s | One bit in 6% of one server's stored files | Its damaged replicas were rebuilt |
| 265 s, 275 s | Power cut of one server, and then of all. The first returns at 310 s. | Its shards resumed before it returned |
| 340 s | One bit in half of the same server's stored files as before; 138 flips with those | It exited three times with checksum errors, and got an empty disk at 355 s |
| 370 s | Power cut of that server during its rebuild | |
| 400 s | Power cut of all | |

`bench` passed: 2,656,338 acknowledged writes, 817,673 used keys read back, and all 1,572,864 preloaded rows verified.

**Every check of the independent history held.** It has 2,545,201 successful operations, 454 `UNKNOWN` replies outside deep pipelines, 264 stops, 16 aborts, 13 committed reshards,
377 ownership changes (7.1 GiB), 268 terms, 2 sets of snapshot files and 4 repository backups. All 324,596 keys were read back, and the final scrub of 3.6 GiB found no difference.
The record spans 20 minutes, of which the faults took 7. The slowest stop took 11 s. Two power cuts of single machines fell within a backup, and no power cut of all.

`prune`, `verify` and both restores then gave the expected exit codes. But the recorder raised an exception in both comparisons of restored rows, so the run as a whole
did not pass its checks `recorder` and `coverage`: it had asked for 15,000 keys in one `MGET`, beyond the documented 64 MiB. That is fixed. A separate comparison of the restored
repository backup found all 262,641 rows of the recorder equal. The rows restored from the snapshot files were compared only by the repeated `restore`.

## On one machine

Its load average was up to 170 on 32 cores, so no duration is a result. All seeds are 1.

| Scenario | Commit | Successful operations | Verdict |
|---|---|---|---|
| `dense-damage` | f7d71271 | 364,000 | **Failed** `liveness`: two reshards took over 180 s. `status` showed them waiting for a damaged or rebuilding member, or for holds, during consecutive faults. The limit was kept. |
| `dense-damage` | 2e58a783, 254f3368 | 298,000; 249,000 | **Failed** both times by finding 1. Every other check held. |
| `dense-dead-server` | f7d71271, ca271713 | 292,000; 232,000 | The first showed only the checker's two errors below. The second passed. |
| `dead-voter`; `short` | ca271713 | 123,000; 77,000 | Passed |
| A rehearsal of the large run, on six servers | ca271713 | 393,000 | Passed |
| `disks` | 254f3368 | 171,000 | Passed |

The inputs that broke 0.3.0 were tried again on f7d71271. They were not repeated on 0.3.0 as a control.

| Input | Result |
|---|---|
| 172 flips in donors' exports, during three reshards of 286 MiB | All committed; no wrong row; a clean scrub |
| One `DEL` of 1,500 rows of 1 MiB | It returned 1,500. No server exited, also after a restart. |
| On 700 MiB disks: pause a recipient's follower, reshard, kill its leader, resume | The shard served 4 s later, and the job committed |
| A server with 203 MiB on a 700 MiB disk misses six reshards | It caught up, and used 224 MiB. A reshard directly after another is refused until the donors' space is free. |
| A reshard at `--server-rate 2MiB/s`, also on ca271713 | None of 385 status replies had a problem. `can-restart` passed 382 times; once no reply came, and for two the reason was not recorded. |
| One damaged file on each of three replicas | `status` named all three and `salvage`, which saved all 1,000 rows. In a first attempt the scrub had reported nothing after 30 s. |
| A German JVM locale, with a `noexec` temporary directory | The nodes ran, with epoll |
| 4,200 clients under a limit of 4,096 descriptors | 2,163 were refused with a clear error, and a reshard went on |

## Wrong guesses

- The first extension reported 18,000 violations of `order`. It had given both kinds of backup one client name, which forced an order on them. It also sent the
  final scrub after it had read the audit log. Both were errors of the checker.
- The rehearsal expected groups to halt when a server had died 10 s before the others. They resumed, because the survivors had revoked it. To halt a group, all must fail together.
- The rehearsal used loopback addresses, where `bench` needs no samplers. On separate machines it refused to start without them, and so released the initial hold late:
  no move had committed before the first two power cuts.
- Reading a 4 GiB export took the recorder about three minutes, so the large run has few backups. The likely cause is a wait for the GIL after each 8 KiB read. The buffer is now 16 MiB; that was not measured.
