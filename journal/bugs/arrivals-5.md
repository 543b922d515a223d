# arrivals-5: a shard on old disks serves a range that has since left it and returned

**Open** for the second case; the first is fixed. Found by a model reading the limits of [the arrivals](../decisions/missed-arrivals.md), and reproduced in the simulator.

**How it shows.** A range moves from shard 0 to shard 1, takes writes, and moves back. Shard 0 then goes on from disks before both moves. It owns the chunks of the map, serves their older rows, and `status` names no range.

## Fixed: all replicas and commit witnesses start on old disks

**Cause.** The shard had no doubt, and the digest of its chunks matched.

**Fix.** Every report has the shard's map version. If a closed move to the shard has a higher one, `DirectiveSender` sends a list that names it, and the shard begins an ownership check.
So does a listed commit to the shard for which it has no receipt. The existing correction then saves the older rows and names the range. Both rules apply from cluster version 9.
A check that changes no chunk does not raise the map version. The shard's fence therefore keeps the named version, and the same value begins no second check. An election of the coordinators [clears that value](version-1.md).

| Rejected | Why |
|---|---|
| Name the last arrival in every list | An idle shard gets no list, so its report must be compared anyway. The store has no reverse scan either. |

**Tests.** `ReturnedRangeTest.rangeIsRefusedAfterAStartOfAllServersOnOldDisks`, which was an expected failure, and `shardServesAfterLosingTheArrivalAndTheDepartureOfARange` for the check that changes nothing.
The second also passes without the comparison with the fence, so no test shows that rule. By reading, each later list would then cost a check, but would still be applied.
The model's race is `only-digest-begins-check`. Only the model covers the listed commit, and nothing was run on real processes.

**Cost,** counted and not timed. A report grows by up to 12 bytes. The leader scans a shard's later arrivals once in a term, and up to twice for each of its commits. That range is nearly always empty.

**Limit.** As with a digest that differs, the shard serves from its election until that list arrives. If the return is unclosed and the shard had acknowledged its commit, that lasts until the move closes or the list changes.

## Open: the sole survivor was down during `recover --coordinators`

**Cause.** The recovery replaces the arrivals by those that some shard lacked then. A later start of all replicas on disks from before the moves lacks the same evidence.

**Not built, for lack of time before the release of 0.8.0.** The recovery could also log every shard's acquisitions. That is up to 256 for each shard, so it needs new log entries in parts.
They would become arrivals, by which a correction deletes rows, although rolled-back coordinators reuse map versions. That needs a model first.

By reading, two more cases lack the evidence: moves from before cluster version 9, and departures beyond a shard's latest 65,536.

**Test.** `ReturnedRangeTest.rangeIsRefusedByASurvivorThatHasMissedARecoveryOfTheCoordinators`, expected to fail.

In each case the shard has also lost its own writes of that time. `recover --lost-nodes` says that it may have. After a start on old disks [nothing does](disks-2.md).
