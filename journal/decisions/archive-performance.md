# Making the archive workload fast

The current figures are in [docs/performance.md](../../docs/performance.md). The runs here are the `archive` shape with phases of
8 to 20 s, on 20 cores of a 32-core AMD EPYC virtual machine. Other jobs used the remaining cores and the disk, at load
averages of 45 to 160. Each line is one run, so trust only large differences. With under 100 commands, p99 is the maximum.

Temporary instrumentation logged every safepoint and slow fsync, and sampled the event loop's stack in turns longer than 8 ms.
That found more than the flat `perf` profile did.

## What each change gained

| Change | Evidence | Result |
|---|---|---|
| Grow the log's index geometrically | Its arrays were copied at every append: 11 to 46% of the slow-turn samples | Young collections on all servers fell from 32 to 7 a second, and the largest server from 1,308 to 450 MiB. |
| Save groups over several turns before a checkpoint | Saving chunk digests was 26% of the slow-turn samples | It left the list, except at 18 million chunks (7%). |
| Less inlining and no speculation in C2 | C2 used 8 to 11 cores, 30 to 50 s after the start | 1.4 to 4.9 cores, once 9. Write p99 with the balancer stopped fell from 101 to 27 ms, and stop p50 from 32 to 19 ms; the second run also had copy admission. |
| [Copy admission and window](copy-window.md) | | Stop p50 from 28 to 15-21 ms; a reshard from 45 to 8 s. |
| Tenuring after 2 collections, young generation at least half of the heap | Pauses of 6 to 10 ms at the median, on 16 servers, meet most stops | Write p99 while rebalancing from 45 to 20, 26 and 28 ms; the largest server from 428 to 281 MiB. |
| `TakeoverWarmUp`: followers run the start of a term and discard it | Under a kill every 3 s no coordinator is older than 9 s | Stops near a kill from 213 / 393 ms (p50 / max) to 164 / 206 ms, together with copy admission. |
| The class archive's training includes an election | Election steps took 10 to 20 ms each | Then 118 / 212 and 48 / 207 ms, from 7 stops each: not distinguishable. |
| A restarted server gets its shards back after 30 s, not 3 s | One stop took 1.8 s and 9,051 writes were refused, 4 s after a restart; the inferred cause is a leader that had the log but had not applied it | See the phase `kill-server` in the figures. |
| The JIT compiler at the lowest priority | On 24 one-core machines it competed with the event loop | 250 to 546 moves/s there, and write p99 from 128 to 52 ms. |

## What failed

- **Pacing the event loop** (commit "Pace the turns of a busy event loop", reverted by the next). Servers cost about as much at 20,000
  as at 60,000 writes/s, and I blamed tiny batches. At most one turn a millisecond saved 3% of their CPU and no latency (write p99
  26 against 27 ms). The cost at 20,000 was mostly the compiler, because that rate is the warm-up phase.
- **Transparent huge pages** were meant to shorten a killed process's exit. System time within collections rose from 0.9 to 6.7 s and
  the 90th percentile pause from 10 to 24 ms, with no gain in latency.
- **Shenandoah** removed the pauses but cost a core more, and the slowest of 70 stops took 45 and 46 ms against 36 and 36 ms with G1.
- **C1 alone** gave the best cold start (slowest stop of the warm-up 59 ms) but a write p99 of 52 against 34 ms, and it has no
  intrinsics for TLS. That run also used Shenandoah.
- **Four collector threads** instead of two changed no pause percentile.

## What remains

**A write costs 220 µs of server CPU over its three replicas.** The event loop's profile is flat: 51% applies entries, of which 17
points read the old value from RocksDB and 14 write the new one, mostly in the memtable's skip list; 12% is system calls, and 11% decodes
and dispatches input. The loops are 75% busy on average, and the server with the hottest key more. A stop waits for the slowest of the
servers that hold a committed move, and each hop there waits for a turn. Not tried: a row cache, and a second thread for applying.

**A kill is noticed late.** Nine failovers on the overloaded machine, in ms after the kill was due:

| Connection closed | Vote begun | Elected | First entry applied | Lists sent |
|---|---|---|---|---|
| 37 to 149 | 61 to 167 | 74 to 170 | 95 to 178 | 101 to 210 |

The first step is the largest. My reading is that Linux frees a process's memory before it closes its sockets. The later steps run
on two JVMs that are 2 and 5 s old, as a kill every 3 s leaves no older one.

## What the first long runs showed

- **Short runs flattered the kill.** Three runs of 18 commands had maxima of 57 to 99 ms. Over 300 commands p99 was 224 ms.
- **Write p99 did not improve on an idle machine**, although the median halved: 44 to 65 ms against 47 to 57 ms at `baseline`. My
  runs on the overloaded machine measured CPU contention, which hid a second cause. With the balancer stopped, p99 of 2 s windows
  varied between 5 and 112 ms. Checkpoint flushes and collections are the suspects; 20 s of sampling found no log or loop thread
  blocked in the kernel for 20 ms. So copy admission costs three quarters of the moves under load, and on an idle machine what it
  buys by itself is unmeasured. That comparison should be repeated there.
- **A reshard of all positions is followed by a 4 s stall**, twice out of twice in the 18-minute run. Writes fell to 20,000 a second and almost no move
  committed. `Garbage.deleteSome` takes 16 ranges for each replica in each tick, with no bound on the time for the whole server, which would
  explain it; so would the client relearning every route. Later [stack samples](tail-latency.md) confirmed the first.

## The whole workload at commit ed3659d

One run of all twelve phases, after the work on [the tail](tail-latency.md) and [the write path](write-path.md). No operation failed and no
node logged a warning. The load average was 25 to 41, from the run itself. The earlier long runs were not alternated with it, so
only large differences count.

| | Earlier long runs | ed3659d |
|---|---|---|
| Time to safe without faults, p99 / maximum | 39 / 51 ms | 32 / 59 ms |
| Under step-downs | 58 / 2,187 ms | 30 / 54 ms |
| Under `kill -9` | 224 / 2,086 ms | 120 / 162 ms |
| With a silent leader | 402 / 461 ms | 384 / 400 ms |
| With a killed server, maximum | 121 ms | 208 ms |
| Write p50 / p99 / maximum while rebalancing | 2.8 / 45 / 208 ms | 6.0 / 29 / 177 ms |
| Bytes moved under step-downs, over that without | 0.91 | 0.27 |

- **The 4 s stall is gone.** Four phases began after a reshard of all positions. Their longest writes took 361, 265, 519 and 266 ms.
- **Short runs underestimated the kill again.** The coordinators' logs show the next leader 35 to 98 ms after the kill was due, with a median of
  54 ms over 121 kills. Short instrumented runs on another machine had 25 ms from the kill itself. Steal time explains little of that: the median was
  50 ms in seconds with at most 3% of it, and 56 ms with at least 8%. The rest is not explained. Step-downs took 6 ms, and silent leaders 376 ms.
- **The median write varies with the host.** It was 6.0 ms with the balancer stopped and 10% steal time, and 2.7 ms in the phase `pause` with none.
  The disk's mean write time was 0.41 and 0.26 ms. The phase `stopped` had more steal time than `rebalance`, which favours their p99 ratio of 1.24.
- **The ratio of bytes moved is too noisy to judge the target**, and the earlier 0.91 was no better evidence. A phase of 30 s moves about 25 MiB,
  unless a 64 MiB chunk commits in it; that one did here is inferred from the difference of 63 MiB. The phases need to last minutes.
- **A backup slows writes more than rebalancing does.** During its 5.6 s, three sampled 200 ms windows had a write p99 of 92, 228 and 261 ms,
  against a median of 27 ms in that phase.
- **Leader transfers count as shard elections.** The phase `reshard` has no fault but reports 50. Each server leads 25 shards and gets them back
  30 s after a restart, and the last restarts of `kill-server` were within 30 s of that phase. Servers do not log elections, so this is inferred.
- **The largest server ended at 668 MiB**, against 539 to 565 MiB after runs of under 4 minutes. Whether it levels off was not measured.
- **`large-map` missed its target under `kill -9`**, with 387 ms for the slowest of 51 commands. Steal time rose to 42% in that phase, and averaged 21%.
  Write p50 went from 3 to 19 ms, and a killed coordinator needed up to 2.7 s to vote again. The run was not repeated, so the map's own share is unknown.
