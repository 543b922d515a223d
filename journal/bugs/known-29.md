# known-29: a shard with two running replicas stops when both commit witnesses fail

**Open.** No safe fix keeps the other promises, in any layout.

**Found by** a model that checked the project's known limits on real processes.

**How it shows.** With five servers, one replica dies, and the shard serves on for 8 s. Then both witnesses, which hold none of its rows, die together. Every row is `UNAVAILABLE`, and `stop` exits 75. With three servers and no witnesses, the same two replicas serve.

**Cause.** Every commit, read and election needs all voters or one witness (`WitnessQuorum`), however long the third voter has been dead.

## Why it cannot be fixed

A, B and C have the replicas, and V and W are the other machines. C has been down for any length of time, in which the four others may agree on anything. At time t, B's disk is copied.

| | History 1 | History 2 | History 3 |
|---|---|---|---|
| At t | V and W lose power. | All lose power. | V and W lose power. |
| Then | A client writes x. | A stays off. B, C, V and W start. | A client writes x. All lose power. A stays off. C, V and W start, and B on the copy. |
| Required | A and B acknowledge x. This is the fix. | The four serve. That is the promise that a shard resumes after a power cut which one machine does not survive. | No read misses an acknowledged x. Only one disk is old. |

A and B cannot tell 3 from 1, so they acknowledge x. B, C, V and W cannot tell 3 from 2, because each has the disk of time t and hears only the others. So they serve, without x.
The argument is about machines, so it includes coordinators that run on them.

So a protocol keeps at most two of the three, whatever it does while C is down. This one gives up history 1. In it three of five machines are down, and the outage ends when any of them returns.
In history 2 four of five run, the outage would end only with A, and `recover --trust-disks` would be a guess. `CommitWitnessTest.resumesWithALongDeadVoterAfterAPowerCutThatAnotherVoterDoesNotSurvive` keeps history 2.

### With further machines

Let K be all other machines, such as coordinators of their own or more servers. A and B could record on K that they go on without V and W. But they cannot tell a power loss of V and W from a cut link, and B and C cannot tell whether K is down.

| | History 1 | History 2 | History 3 |
|---|---|---|---|
| At t | V and W lose power. | A, B and K lose power. | V and W are cut off from A, B and K. |
| Then | A client writes x. | B and C start. | A client writes x. A, B and K lose power. C starts, and B on the copy. Both reach V and W. |
| Required | A and B acknowledge x, with any help from K. | B and C serve. That is the promise that reads and writes need no coordinator quorum. It is no cold start, because V and W verify them. | No read misses an acknowledged x. Only one disk is old. |

A, B and K cannot tell 3 from 1, so x is acknowledged. B and C cannot tell 3 from 2. Neither can V and W, which in both hear nothing from t until B and C start. So they serve, without x.

Here the price of a fix is lower than on five machines: a restarted replica beside a long-dead one would wait for the coordinators. It would still make the shards' recovery depend on them, which the design rules out.
`WitnessOutageTest.longDeadReplicaAndARestartedOneServeWithoutTheCoordinators` keeps this history 2.

### Options

| Option | Gives up |
|---|---|
| Beside a revoked voter, the other two commit without a witness | Safety. It is the race `survivors-skip-witness` of `commit_witnesses.pml`. |
| Drop the witnesses while a voter is revoked, as first proposed | History 2, even if B has not restarted: a revoked replica that returns needs both peers. Also the report of two old disks. A silent voter is revoked only after 2 minutes, and its repair begins after one. |
| Log that A and B are a quorum, and that the witnesses replace neither for the other | History 2, but only if B has restarted. It is the least that a fix costs. Not built. |
| Log the dropping of the witnesses with the coordinators, and ask them in each recovery that rests on witnesses beside a revoked voter | The second history 2. With coordinators on the five machines it fixes nothing if two of them are on C, V and W. Not built. |
| A third witness on a sixth machine | Nothing of the three, but the same bug then takes three witnesses, and a power cut in history 2 needs all three back. Not built. |

Witnesses that fail 5 s apart are replaced or dropped in time (`CommitWitnessFaultTest`).

**Test.** `WitnessOutageTest.shardServesIfBothWitnessesFailLongAfterAReplica`, expected to fail.

**Way out.** Start one of the three servers. Otherwise `recover --trust-disks` lets the two replicas go on, and `recover --lost-nodes` gives the three up.
