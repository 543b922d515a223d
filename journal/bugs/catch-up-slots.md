# A reshard's catch-ups exceeded the slots, or took them all

**Found by** a model that ran a reshard beside the balancer, under holds. It left no script, so both cases were rebuilt from its description.

## More moves than `--max-concurrent-moves`

**How it showed.** Just after a `start`, `/v1/moves` listed 256 moves that were copying or frozen, under a limit of 250.

**Cause.** The slot of a proposed commit counts as free, because the log orders the next `OpenMove` after it. A catch-up is not logged, so it began while that move was still frozen.

**Fix.** The catch-up reserves the slot at once, or the balancer would always take it first, and begins when the proposed commits have been applied. That delays it by one commit.

Another listing had 297 moves that were not `scanned`. Those include the moves that are `caught_up` or `committed`, which take no slot: all copies of a reshard must be caught up at once. The manual had called the limit that of the open moves, and now says which count.

**Test.** `CatchUpSlotTest.catchUpStartsOnlyAfterTheCommitThatFreesItsSlot`.

## Every slot for 80 s

**How it showed.** After the holds, the reshard had every slot for 80 s. The rebuilt case had 3 servers, 400 shards, about 420 copies, 20,000 offered operations a second and three holds of 8 s. It had all 250 slots for 13 s, and committed 56 s after the last hold.

**Cause.** After a hold every copy has a backlog, and each took a slot. A server sends the changes of a few copies at a time, so the others only queued there.

**Fix.** A job takes no further slot for a server that has at least 8 of its catch-ups, with 2 MiB between them. Small catch-ups cost round trips and not bytes, so a limit of the count alone would have slowed those of a fragmented map. The case then used at most 143 slots in the samples.

**What remains.** The time of a catch-up is that of its bytes under the latency budget. By reading, `BatchWindow` stays at its minimum of 16 KiB on an overloaded server, and `status` then names no reason for the wait.
The case committed after 6 s with the fix, but the machine's other load had changed, and the fix sends no faster.

**Test.** `CatchUpSlotTest.catchUpsTakeOnlyTheSlotsThatTheirServerCanUse`.
