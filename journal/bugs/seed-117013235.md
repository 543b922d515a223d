# seed-117013235: the simulator cut off the only replica that had a moved chunk

Open in the simulator. **Found by** the simulator, in a campaign before release 0.8.0. A model diagnosed it. The seed fails on 79ecb80b0 and on f39cf4c8c.

**How it shows.** A `start` stays retryable, because witness shard 1 logs no directive. Two of its three replicas wait for a rebuild, and the third receives no messages.

| Time | Shard 1, on nodes 4, 5 and 7 |
|---|---|
| 74.6 s | Node 5 is paused. |
| 75.9 s | Copy 19 commits without it. |
| 76.9 s | Node 4 gets an old disk. Only node 7 has the copy's rows now. |
| 82.010 s | All faults end. |
| 82.030 s | The simulator counts all nodes as recovered, and drops the input of node 7 for good. Nodes 4 and 5 have yet to apply the commit. The leader describes node 4 as lagging, and node 5 as usable. |
| Later | Both meet the commit with a gap at entry 115, and ask for a snapshot that only node 7 could send. |

**Cause.** The liveness phase requires a recovered quorum before its permanent fault, but `SimulatedNode.isRecovered` does not wait until a replica has applied its log. Seed 7002308 in [consensus-9](consensus-9.md) met the same omission.
The shard is right to wait, because no other replica has the rows. When an experiment ended the fault of node 7 after at most 15 s, with both rebuilds waiting, the seed passed all checks.

**Not fixed.** A wait for the applied entries would shift the liveness phase of other seeds, including those that tests name, and the release left no time to check them.

**Wrong guess.** That it was [seed-116002592](seed-116002592.md). The seed fails in the same way on 79ecb80b0 with that fix alone.
