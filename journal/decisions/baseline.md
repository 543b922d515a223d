# The baseline

Later versions are timed against the tag `baseline`, commit `90c8cd466524dcfdbb955b3d4072c80cc24df5ea`:

```sh
./shardfence bench --workload baseline
```

400 shards x 3 replicas on 16 server processes, 3 coordinators, 1.8 million chunks, 250 concurrent moves, 512 chunks of
1 MiB and 8 of 64 MiB. After 20 s of warm-up come four phases of 75 s at 60,000 writes/s and 6,000 reads/s, with a
leader change every 3 s. That is the workload's full rate; no higher one was tried.

## Figures

One run on a 32-core AMD EPYC virtual machine with one shared disk, OpenJDK 17.0.15. Builds and tests ran beside it: the
load average was 44 to 54, and the run itself used about 19 cores. So compare versions alternately on one machine, not
against this table. Latencies are p50 / maximum or p50 / p99 / maximum, in ms; with 40 commands, p99 is the maximum.

| Phase | Leader changes | Time to safe | Within 100 ms of the fault | Write latency | Moves/s | MiB/s moved |
|---|---|---|---|---|---|---|
| Step-down | 25 | 33 / 271 (42 commands) | 39 / 271 (17) | 12 / 82 / 321 | 2,394 | 1.0 |
| `kill -9` | 26 | 55 / 2,335 (40) | 885 / 2,335 (15) | 11 / 139 / 2,253 | 1,519 | 0.6 |
| SIGSTOP | 26 | 29 / 640 (39) | 393 / 640 (14) | 13 / 112 / 1,668 | 2,168 | 1.0 |
| 25% reshard, step-downs | 25 | | | 18 / 605 / 3,656 | 2,867 | 6.3 |

- No promise broke, no operation failed, and no election happened without a fault.
- Checked: 107 stops with 85,200 ownership reads from the shards, 20 aborts, 756,791 ownership changes, 400 snapshots with
  637,105 rows, 18.9 million acknowledged writes, 1.9 million reads and 2.1 million final reads. The check took 9.3 s.
- The reshard committed after 44.6 s. The backup took 8.6 s. Large chunks changed owner 340 times.
- A killed coordinator had recovered 1.7 s after its launch (maximum 2.1 s). Its live heap was 16 MiB.
- Servers used 15 to 16 cores, the coordinators about 1.3 and the driver 1.8. The largest server ended at 906 MiB resident.
- The driver's longest garbage collection pause was under 1 ms.

## What the first runs found

**The adaptive failure timeout ratcheted up** (fixed before the tag). In the first run 19 SIGSTOPs of the leader in a row
caused no election, and stops near them took 1,558 ms at the median, the length of the pause. The detector learned any gap
below twice its current timeout, so one slow moment let it learn the 1.5 s pause, and each later pause renewed that. With
a fixed bound all 26 pauses caused an election and the median fell to 393 ms. The report now prints terms beside faults.

**Cold servers cannot take the full rate.** Starting at 60,000 writes/s, 55,013 operations were refused as overloaded in the
first 6 s, and none afterwards. Hence the warm-up phase.

**The coldest coordinator wins the election** (open at the tag). In the 19 consecutive kills whose logs I read, leadership
alternated between two coordinators and never went to the third, which had been up all along. The time from a kill until
the next leader's first applied entry grew from 0.15 s to 1.5 s. My reading is that the winner, started 1.5 s earlier, was
still replaying a log that kept growing because it was killed before each checkpoint.

**Large chunks copy slowly under load** (open at the tag). In the first run the reshard had copied 444,476 of 449,995
chunks after 25 s and needed 57 s more for the rest, which I take to be the moves that held 64 MiB chunks.

**Servers cost nearly the same at 20,000 and at 60,000 writes/s**, about 14 to 16 cores. So their time goes to small batches,
not to rows. That is reasoning; no profile was taken.

## Wrong guesses in the driver

- I expected one initial imbalance to last a whole `archive` run. At 2,000 to 7,800 moves/s its 1.35 million chunks last
  3 to 11 minutes, so long phases first renew it with a reshard.
- I expected a 25% reshard to outlast 0.6 s. On the small workload it committed before its abort, so an abort that comes
  too late is now repeated on a younger reshard.
