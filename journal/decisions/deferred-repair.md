# The repair of a mass outage is deferred

**Problem.** A zone that was down for 61 s began to be rebuilt in the other two. That is a third of all replicas, and the zone's return copied them back.

| Choice | Rejected | Why |
|---|---|---|
| A limit on the share of servers | A longer repair timeout | One dead server would then lack a spare replica for as long. |
| Any servers | Only a named zone | A rack or a switch fails in the same way, and many clusters name no zones. |
| Servers count together if their silences began within one repair timeout | All silent servers count | A single failure during an approved repair would wait an hour. |
| It is derived from the silences, which coordinators already share | The leader logs the outage | A restart or failover needs nothing new. Only an approval is logged. |
| The last servers get another timeout after the outage has ended | They are repaired at once | Machines boot one after another, so the last 10% of every zone would be copied. |
| An approval names servers | It suspends the limit for an hour | A second zone's outage would not be deferred. |

The return needed no code: the peers' log budget already keeps what an absent member lacks, up to 2 million entries a server. At 60,000 writes a second on 400 servers that is at least 74 minutes.

`MassOutageTest` fails three of nine servers for 100 s under writes, and lets them return 20 s apart. It counts no request for a snapshot.

**Limits.** The hour begins again if all coordinators restart at once. A server that returns and fails again within the hour of its approval is repaired without another.
