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

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/concepts/placement.md) has the outline.

### Outages of many servers

Servers that fall silent together have probably lost power or their network, and will return with their disks. Rebuilding a zone of three would copy a third of all replicas.
So if more than `--repair-max-lost` of the servers (10%), and more than two, fall silent within one repair timeout of each other, their repair is deferred, and they count as in [maintenance](../../docs/concepts/placement.md#maintenance).

| Event | Result |
|---|---|
| They return | Each replica replays the writes that it has missed, as long as its peers' [log budget](../../docs/internals/consensus.md#log-retention) holds them: a quarter of the disk, and 2 million entries. |
| Most return | The rest get one more repair timeout. |
| `repair approve` | Those that wait now are repaired as usual. The approval lasts for an hour. |
| They have been silent for an hour | They are repaired. |
| Another server fails at another time, or one is removed or named in `recover --lost-nodes` | It is repaired as usual. |

`balancer set --repair-max-lost 100%` turns this off.
