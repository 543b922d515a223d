# A checked model, paired with deterministic simulation

## Problem

The promises break only in rare interleavings: an abort just after an election, a list from a deposed leader, a stop
between the two halves of a commit. Tests on real processes seldom hit these and cannot replay them.

## Options

| Option | Finds | Misses |
|---|---|---|
| Model alone | every interleaving of a small instance | whatever the code does differently |
| Simulation alone | bugs of the real code, replayable by seed | interleavings that no seed draws; a wrong step that a second defence masks |
| Both, with traces validated against the model | both kinds | what the model abstracts and no seed draws |

We chose the third. Two sources shaped how:

- Davis, Hirschhorn and Schvimer, "eXtreme Modelling in Practice" (PVLDB 13(9), 2020; we read the abstract and two
  summaries) found trace checking impractical for the MongoDB server against a highly abstract specification. One
  summary names a leader handover that was one step in the specification and two in the server. So our model was
  committed before the protocol code, and one action is one applied log entry.
- Microsoft CCF keeps a trace specification (`tla/consensus/Traceccfraft.tla`) beside its Raft specification. Likewise
  `trace.pml` is a second driver of the same guards and effects.

TLC was not available, so the checker is Spin 6.5.2.

## Keeping the search small

Times are from a shared 32-core AMD EPYC machine.

| Decision | Reason, or measurement |
|---|---|
| Receipts are not messages. The model keeps the newest receipt that each shard could have issued. | Reasoning: any later delivery of it is then covered, with no network state. |
| The network retains at most one directive for each shard, and drops it once the fence refuses it. | One retained directive: 489,478 states for one chunk. Two chunks with none retained and no write: 120,195. |
| The leader's freeze decision is a free choice at every send. | Reasoning: it covers every policy, and lost leader memory, with no state. |
| Several instances that each raise a few bounds, not their product. | 3 terms in place of 2: 1.9 million states. A second chunk: 2.3 million. |
| Bounds and switches are variables, not `-D` constants. | gcc took 9 s for each verifier at `-O1`, and there are over 40 searches. Now one 11 s compilation serves 9 bounds, 15 races and 10 goals. |
| Breadth-first search. | Depth-first counterexamples had 21 to 62 steps, mostly irrelevant. Breadth-first gives the shortest: 3 steps for `retry-runs-twice`, down from 57. |

## What failed

- `hidden` scratch variables did not compile with breadth-first search. They are ordinary variables now, reset after
  each step. The state count barely changed: 489,400 before, 489,478 after.
- Spin refused `c_expr` with a function call as having side effects, and aborted on `printm`. Events therefore have
  generated numeric codes, and names are printed through the preprocessor.
- The trace validator took about 70 s to compile at `-O1`, because Spin unrolls the initialization of arrays of
  structures into 109,000 lines. At `-O0` it took 6.7 s.
- The first liveness search held in 7,096 states, which proved nothing about whether it could fail. The switch
  `list-not-resent` was added for that, and yields an acceptance cycle.

The model found no hole in the move, stop and abort protocol. It found two in recovery: see `recovery-model.md`.
