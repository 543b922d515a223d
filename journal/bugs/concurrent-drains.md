# Concurrent drains ran one after another, and scattered single chunks

**Found by** a model testing the system's limits. On 400 servers, 64 drains moved 100 chunks a second, where the balancer moves 6,000, and 64% of their moves were queued at a donor. On 12 servers, 172 drains left a map of 98,000 runs, whose reshards and scans were slow.

**Causes.** The oldest job got all 250 slots, and a drain has one donor. And a run ended where its recipient reached the mean load. One shard of 450 chunks raises the mean of 4,000 by a tenth of a chunk, so every run, and every move, was one chunk.

**Fix.** Drains share their slots evenly, and pass on what they cannot use. A run may put 4% of the mean load on a recipient that needs less, which is below the 5% at which the balancer begins.
Drains also share their rankings of the shards. With one each, all 64 would choose among the same 64 lightest shards. A run's first move opens as it is planned, and the run ends once other drains have filled its recipient.

Reshards keep the order of their age, because each holds its copies until it ends.

In the simulator, with 400 servers, 4,000 shards of 450 chunks, syncs of 3 to 8 ms, 65 µs for each of a coordinator's messages, and 64 drains begun under a hold. One seed; the old build ran for 3 s.

| | Chunks a second | Chunks in a move | New runs of the map for each chunk |
|---|---|---|---|
| Before | 1,100 | 1 | 1 |
| After | 8,200 | 7.9 | 0.06 |

Nearly all of that gain is from the runs. A simulated server spends no time on computation, so one donor makes 1,100 moves a second there, against 100 on the machines. The shared slots remove that limit, which the simulator cannot show.

On real processes, six servers had 600 shards of 450 chunks, 100,000 rows of 1 kB and 900 writes a second through RESP. The 64 drains were begun under a hold. The runs alternated on 8 reserved cores with a shared disk, and the old build's were ended after 16 s. No write failed, and afterwards every row was present with its length.

| | Chunks a second | Write p99 during the drains, ms |
|---|---|---|
| Before | 829, 839, 854 | 137, 138, 133 |
| After | 3,899, 3,395, 3,016 | 188, 269, 189 |

The last two runs of the new build also had the other changes of that day.

**Tests.** `ConcurrentDrainsTest`. Three of its four tests fail without the fix. The fourth guards against drains that overfill one empty shard, which only shared slots allow.

**Cost.** The first of several drains ends later, and writes are slower during the shorter time for which all run. After a drain the shards may differ by 4%, and a balancer that runs for another reason then evens that out.
