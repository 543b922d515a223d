# Deep pipelines on a small heap lose all write throughput

**Open.** **Found by** a model testing all fixes together. It became much worse with the last part of the fix of [known-2](known-2.md), which refuses output as a proof while a connection has no memory to read on.

**How it shows.** With `-Xmx384m` on an overloaded machine, 32 clients sent pipelines of 4,000 `SET`s of 1 kB to keys of their own. All 5 runs had 5 to 40 s without a successful write.

| 45 s, one run each | Without a fault: OK; errors | With a killed leader |
|---|---|---|
| With that part | 156,020; 43,621 | 52,577; 18,992 |
| Without it | 441,184; 32,723 | 566,611; 2,521 |
| 0.7.0 | 601,640; 5,744 | 203,368; 1,341 |
| Pipelines of 50 | 749,518; 0 | |
| The default heap | | 1,873,115; 0 |

The machine's load varied between 140 and 260 on 32 cores.

**Cause, by reading.** The unread pipelines keep a quarter of the budget used, so no connection reads on, none gets a proof, and failing writes drain one window in 1.8 s. Why writes of private keys count as conflicting was not traced.
The estimate that this needs a failover was wrong.

**Why that part stays.** Without it a half-closed client's write can undo a later one, and an error is the lesser fault.

**Proposed fix.** Reserve memory so that one connection at a time can read to its `closeOffset`. Or fail a connection's whole unproved backlog after one timeout.

**Test.** `DelayedCloseTest.livePipelineIsConfirmedWhileMemoryIsShort`, which is expected to fail.
