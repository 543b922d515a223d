# During a replica move, one zone could hold a replica and both commit witnesses (fixed)

**Found by** a model reading `WitnessCandidates`.

**Cause.** Two witnesses were kept out of a zone or host only if it had exactly one replica. During a move the topology lists the old and the new replica. A move within a zone thus counted two there,
although only one of them votes. If no other zone had a spare server, both witnesses went to that zone until the move ended, which a hold can delay for hours. The loss of the zone then stopped a shard that had two live voters.

**Fix.** A domain is critical if it has a replica and at least two are outside it. For three replicas that is the old rule. In a single zone no replica is outside, so a move keeps its witnesses.

| Option, by reasoning | Verdict |
|---|---|
| Count only the target replicas | Wrong for a move out of the zone, where the old replica still votes. |
| Count the voters of the Raft membership | It changes at the promotion, before the witnesses could follow. |
| **Count the replicas outside the domain** | Chosen. It holds for every three of the listed replicas. |

**Test.** `WitnessCandidatesTest.takesOneServerOfAZoneWhileAReplicaMovesWithinIt` failed before the fix. The outage itself was not run for this layout; the loss of a replica and both witnesses was, on real processes.
