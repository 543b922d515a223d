# hints-1: without a coordinator quorum, a router keeps a hint to a dead shard

Open. It is the cost that [traffic-2](traffic-2.md) names, and it has no test. It gives definite errors, and no wrong answer.

**Found by** a model that attacked that fix. Coordinator 3 stopped while shard 2 owned the chunks. They moved to shard 1, which a router learned from hints while no coordinator answered, and returned while the router was idle.
The other coordinators and shard 1 then died, and coordinator 3 returned. The router failed all 60 rows in three of three runs, and served them once the coordinators had a quorum. 0.7.0 served them, because the stale map happened to be right.

**Cause.** `RouteTable` ignores the repeated page, so nothing deletes the hint.

Neither option was built.

| Option | Why not |
|---|---|
| Let such a page delete the hints to an unreachable shard, or all hints every 10 s | If the former owner is dead, a short failover of the present one would delete the only route. That needs no return of the chunk, so it is the likelier case. |
| Send every second retry to the map's owner, and delete the hint only if that owner serves | It should solve both cases, but changes the retries of every operation and scan. |
