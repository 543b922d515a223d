# merged-1: Deep pipelines on a small heap lost all write throughput

**Found by** a model testing all fixes together. It became much worse with the last part of the fix of [known-2](known-2.md), which refuses output as a proof while a connection has no memory to read on.

**How it showed.** With `-Xmx384m` on an overloaded machine, 32 clients sent pipelines of 4,000 `SET`s of 1 kB to keys of their own. All 5 runs had 5 to 40 s without a successful write.

| 45 s, one run each | Without a fault: OK; errors | With a killed leader |
|---|---|---|
| With that part | 156,020; 43,621 | 52,577; 18,992 |
| Without it | 441,184; 32,723 | 566,611; 2,521 |
| 0.7.0 | 601,640; 5,744 | 203,368; 1,341 |
| Pipelines of 50 | 749,518; 0 | |
| The default heap | | 1,873,115; 0 |

The machine's load varied between 140 and 260 on 32 cores.

**Cause.** The table of recent writes is exact for 65,536 keys. A pipeline that lasts longer than that many writes of other connections therefore conflicts, also on private keys, and needs a proof.
Its router had not read it for 250 ms, so the only proof was to read to its end. All 32 connections read ahead at once and filled a quarter of the budget with parts of their pipelines, at which all stopped reading.
Their writes then failed one window every 1.8 s. The estimate that this needs a failover was wrong.

**Fix.** What counts as a proof is unchanged. `CloseSearch` decides who gets the memory to obtain one:

1. A search begins only while half of the budget is free and no other has had input for 20 ms. It may then use another quarter. Finding the socket empty needs no memory, and so no turn.
2. A connection that waits runs one operation at a time. If no search gets or frees memory for 3.6 s, its unproved writes fail at once, which frees their input.
3. The input buffer no longer counts against a connection's share when it parses. A pipeline that had been read to its end could otherwise run only one write at a time.
4. For 10 s after a search has waited 0.9 s, the connections that may have to wait too run 16 operations at once, because those time out with the wait.

These are single runs of 45 s with the same clients, at a load of 85 to 130 on 32 cores. Every interval of 5 s had successful writes.

| | OK; errors | With a killed leader |
|---|---|---|
| 0.7.0 | 707,593; 5,949 | |
| 1 to 3, with 3.6 s for each connection's own wait | 744,829; 38,632 | 911,864; 31,115 |
| 1 to 3 | 805,070; 11,352, and 467,297; 30,139 | |
| 1 to 4 | 777,923; 8,825, and 918,940; 4,692 | 908,624; 6,126 |

On a slower machine that still failed the script. Freeing memory did not yet count as progress, so waits timed out while earlier pipelines were running, and a connection that was reading started a whole window. These pairs ran side by side at a load of 165 to 200:

| | OK; errors | 0.7.0 |
|---|---|---|
| Before those two corrections | 242,947; 24,441, and 260,753; 11,058 | 281,812; 3,111, and 293,633; 4,175 |
| With them | 253,677; 2,562, and 168,068; 2,593 | 328,478; 3,521, and 214,163; 1,966 |

| Option | Why not |
|---|---|
| Accept output as a proof again | A half-closed client's write could undo a later one. |
| Only fail the backlog at once | The throughput would be errors. |
| A larger table, or a filter of the evicted keys | It only moves the limit, and after a failover every write conflicts anyway. |
| One connection at a time until its proof has ended | On loopback the socket must stay quiet for 115 ms, so 32 would take longer than a write's timeout. |
| Start an unproved write again with a new timeout | The 1.8 s protect a client that times out without closing. |

**Cost.** Input that was read ahead can fill three quarters of the budget instead of one. 1 to 1.5% of the writes of this load still fail as `UNAVAILABLE`, against about 1% in 0.7.0, most of them before the fourth rule begins. In the last two pairs the throughput was 78% of that of 0.7.0.

**Tests.** `DelayedCloseTest.livePipelineIsConfirmedWhileMemoryIsShort`, which was expected to fail; `CloseSearchTest`; `AbandonedWriteTest.writeWhoseProofIsUnavailableFailsBeforeItsTimeout`.
`backlogThatTheRouterHasNoMemoryToReadIsNotConfirmed` and `connectionThatCanNeitherReadNorReplyConfirmsNothing` need a connection that cannot read. They now fill three quarters of the budget instead of one, with the same assertions.
The scenario of known-2 still passes on real processes.
