# Client retries, timeouts and routing

## Problem

One client serves three conflicting cases with one configuration: a silent server on a fast network should cost well
under a second; 200 ms round trips and overload must not cause a retry storm; and a shard holds an operation on a
frozen chunk for up to 1 s without replying.

## Timeouts

Chosen by reasoning, and pinned by `RoutingTest` in simulated time. No fixed timeout was measured against it.

- A fixed attempt timeout must exceed the 1 s of a frozen chunk, so it fails the first case.
- A timeout from each operation's latency, as in TCP, repeats every operation that waits on a frozen chunk.
- Chosen: measure **silence per server**. An attempt is abandoned when its server has sent nothing at all for 200 ms
  plus twice the smoothed latency plus four deviations. A server that answers other operations gets 1.2 s more. Late
  replies are sampled too; otherwise a timeout below the real latency would never grow.

In `RoutingTest` a silent leader is left within 250 ms, and at round trips of 200, 600 and 2,000 ms no operation after
the second is sent twice. After a disconnect, hints to that node are ignored for 300 ms, because followers
name the dead leader until they have elected the next. Doing the same after a silence was a mistake: it
[multiplied the requests](scaling.md) to an overloaded shard.

## One timer

One periodic sweep over the pending operations serves all deadlines, timeouts and backoffs. The first version copied
the map and looked up the server's health twice for each operation in each sweep, which I guessed was negligible. In a
profile of a restore, with 16,000 operations pending, those were the two hottest frames of the process: 202 and 69
samples, against 52 for the next. Each operation now stores the earliest time at which anything can be due, and the
sweep compares one field.

## Routing

The fetches of this section were later replaced by [deltas of the whole map](route-refresh.md).

A route page starts as the map of version 0 and is corrected by hints, so a lookup never waits for a coordinator.
Pages are fetched only after a miss, and misses that a hint corrects refetch at most one page per 500 ms. (Reasoning:
at 5,000 moves/s every page is always stale, and refetching each once a second from 16 routers would be 7,000
requests/s.)

Wrong guess: that `NOT_OWNER` is the only sign of a stale route. Trace validation of a simulated run showed writes that
retried a frozen donor for their whole 10 s, although the move had committed and the recipient was serving. `UNAVAILABLE`
and repeated failures now consult the map too (`donorThatCannotRedirectIsBypassedByTheMap`).

## Known costs

- A refused connection counts as an ambiguous attempt, because the transport does not say whether the bytes left. A
  write to a shard that stays down therefore ends `UNKNOWN` where `UNAVAILABLE` would be true.
- "Not applied" assumes that the network does not duplicate a request: one copy could be refused and the other applied.
  TCP does not, and the client's own repeats are marked as ambiguous.
