# ledger-1 and ledger-3: the credit of a slow copy blocked small writes, and missed large rows

**Found by** a model that recorded requests, without any fault. Both were faults of [the fix for outrun scans](outrun-scan.md).

| How it showed | Cause | Fix |
|---|---|---|
| ledger-1: after three writes of 1 MB beside a reshard at 20 kB/s, every write to its chunks failed for 58 s | The credit was tested against applied growth, and any debt delayed every write. | A write pays at admission. One that exceeds the balance is a separate debt, which takes half of the later credit. |
| ledger-3: with rows of 300 kB at 100 kB/s, inserts were never slowed, and the scan never ended | A gap of 2 s between batches counted as a pause, and granted another doubling. | The doubling is granted once. The limit of a gap follows the scan's own interval, over which each batch's credit is released. |
| In the simulator, with a leader change every 3 s, a reshard beside inserts had not ended after 400 s | Each new leader granted a new credit, and each change of the recipient's leader admitted all waiting writes. Only a job's throttle limited a scan. | A new leader derives the balance from the recipient's cursor. Writes stay slowed for 500 ms without a recipient. Every scan has a credit. |
| 128 of 1,293 slowed rewrites ended `UNKNOWN` | The client took the shard's silence for a fault, or had an attempt waiting there at its timeout. | The shard says every 40 ms that it slows writes, and refuses one before the client's deadline. |

**Result.** The script of ledger-1 had no failure in 34 writes. The scan of ledger-3 ended after 121 s.

**Cost.** Writes to a chunk that has doubled during its scan are slowed without a job's throttle too, for up to 32 s after the scan's last batch. A new leader delays writes to a busy copy by a round trip, or by 500 ms if the recipient is down.
A slowed write whose leader crashes is still `UNKNOWN`.

**Tests.** In `JobLivenessTest`: `largeWritesDoNotBlockSmallOnes`, `insertsDoNotOutrunAScanOfRowsThatEachTakeSeconds`, `insertsDoNotOutrunTheCopy` and `slowedWritesEndDefinitely`.
