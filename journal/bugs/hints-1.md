# hints-1: without a coordinator quorum, a router kept a hint to a dead shard

It was a regression of the fix of [traffic-2](traffic-2.md), and in no release. It gave definite errors, and no wrong answer.

**Found by** a model that attacked that fix. Coordinator 3 stopped while shard 2 owned the chunks. They moved to shard 1, which a router learned from hints while no coordinator answered, and returned while the router was idle.
The other coordinators and shard 1 then died, and coordinator 3 returned. The router failed all 60 rows in three of three runs, and served them once the coordinators had a quorum. 0.7.0 served them, because the stale map happened to be right.

**Cause.** `RouteTable` ignores the repeated page, so nothing deleted the hint.

**Fix.** If the latest page was ignored as outdated, and a hinted shard is unavailable, `OwnerSearches` asks the map's owner for one key of that chunk, and follows its hints. A shard that serves the chunk replaces the hint. A failed search changes nothing.

| Option, not built | Why not |
|---|---|
| Let such a page delete the hints to an unreachable shard, or all hints every 10 s | If the former owner is dead, a short failover of the present one would delete the only route. That needs no return of the chunk, so it is the likelier case. |
| Send every second retry to the map's owner | Its attempts would raise the backoff along a chain of hints, and a silent former owner would turn a write's definite failure into `UNKNOWN`. |

**Cost.** In that state, a retry can start a search: one at a time for a chunk, and up to 256 for a client, with one query for each shard on the way.
A search needs the permission to read rows. None starts while no coordinator answers at all, so such a hint then stays, as in 0.7.0.

**Test.** `RoutingWithoutQuorumTest.hintToADeadShardIsReplaced`, for reads and for a scan, also if the chunk has left the map's owner again.
