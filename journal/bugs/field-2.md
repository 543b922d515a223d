# field-2: Optional replica moves ignored the daily window

**Found by** a model testing the manual's promises. A server was added while the window of `balancer set --windows` was closed. Three replicas were copied to it within seconds. The rows stayed right.

**Cause.** Only the chunk balancer read the windows. `ReplicaRepair` checked only for holds.

**Fix.** Whether the window is open is an input of `ReplicaPlan`. While it is closed, a move for evenness stays in the backlog, and `status` says so. The wait does not count as idle time, after which the plan would take the new server for full.

Withholding the whole plan, as a hold does, was the first idea. It would leave a shard's majority in one zone for up to a day, and give a filling disk no relief from an added server. So moves for the spread begin at once, and all moves do while a server is over 90% full.

**Test.** `ReplicaMoveWindowTest`. `PlacementTimersTest.moveThatGetsNoRoomIsGivenUpForOneThatFits` had used a closed window to keep the chunks in place while replicas moved. It now uses placement rules, with the same times and assertions.

**Cost.** An added server stays empty until the window opens, and the leaders are evened out only after those moves. A move that has begun is finished after the window closes.
