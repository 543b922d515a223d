# coordinator-9: a dead server was never repaired while the coordinator leader kept crashing

**Found by** a model testing the coordinator. With the leader killed and restarted every 6 s, no repair began in 180 s.

**Cause.** Each coordinator counted a server's silence in memory, from 0 at its start.

**Fix.** Coordinators send their counts in their heartbeats to each other. A process that has not yet seen the server work adopts a higher count, after giving the server 2 s to connect.
It adopts one interval less than was reported, because both count the present one, and the counts would otherwise drive each other up. Logging the silence would also survive
a restart of all coordinators, but there a fresh count is the safer one: the servers have probably restarted too.

**Cost.** One field in the heartbeat. Two other periods still restart with each term: the 15 s for which a shard must be hot, and the 90 s for which optional moves wait for an unsettled server.

**Test.** `CoordinatorFaultsTest.deadServerIsRepairedOnTimeWhileTheLeaderKeepsCrashing`, which also checks that the repair is not early.
