# Tying the code to the model

## Problem

A model that holds says nothing about code that differs from it. The simulator's invariants see only differences that
break a promise in that very run.

## Design

An entry enters the trace when the first replica applies it. A translator turns it into model events, and `trace.pml`
applies them with the guards and effects of the exhaustive search. The trace fixes every choice, so validation is one
linear pass and no search.

| Question | Options | Choice |
|---|---|---|
| Large clusters | project the trace onto windows of chunks; or limit the chunk count | At most 30 chunks. Reasoning: a freeze position counts writes to all of a copy's chunks, so a projection loses it. |
| Is a directive legitimate? | trace each send; or compare with the lists that the model's coordinator had in that term | The second. It needs no hook in the leader, and covers deposed leaders. |
| Which writes changed a row? | re-run deduplication in the translator; or a hook | `Tracer.onRowChange`. The first would copy the logic under test. |
| Counterexamples | scripts written by hand; or an interpreter of Spin's steps | The interpreter, so that the replays follow the model. |

## What it adds

Seeds 1 to 60 with each race switched on: the number of runs that passed every check of the simulator, and that Spin
still rejected.

| Race | Runs | Race | Runs |
|---|---|---|---|
| `ack-before-apply` | 21 | `memory-only-drain` | 8 |
| `stop-skips-jobs` | 16 | `no-term-fence` | 8 |
| `wall-clock-commit-time` | 13 | `cancel-overtakes-start` | 6 |
| `stop-without-drain` | 11 | `retry-runs-twice` | 2 |
| `volatile-stop` | 9 | the other seven | 0 |

With the production rules, Spin accepted all of 2,000 traces. It has found no bug in the code so far.

## What failed

- Traces were rejected at first whenever a directive of a new term preceded that term's `BeginTerm` action. The code is
  right: it waits for Raft's own first entry of the term, which no tracer sees. The translator now infers the term from
  the directive. An action of an earlier term after that is still rejected.
- Two of 2,000 traces had more than 127 jobs and overran an array. The validator reported that as a rejection, and the
  arrays are larger now.
- The first counterexample of `memory-only-drain` contained a write to the recipient while the donor was still frozen.
  No real client took that step, because it keeps to its route until the donor redirects it. The race is now searched
  without writes.
- The model freezes before it copies, in its shortest counterexamples; the code never does. The replay therefore orders
  only `Prepare`, and not the batches.
