# Inherited receipts

**Problem.** All coordinators are rolled back to before the commit of a move that one of its shards has applied. They see an open move, and abort it by a stop, an abort or the freeze timeout before that
shard has reported. The other shard has seen no lost decision, so it follows: the donor unfreezes beside an active recipient, or the recipient deletes the only copy. `recover --coordinators` then exited 3.
A test of that refusal showed it, and `inherited_receipts.pml` finds it under the race `inherited-receipt-is-dropped`.

**Design.** A commit needs both receipts under its own leadership. So a receipt that only one leadership has seen can end on that leadership's abort, as before. Once a shard has accepted a second leadership
while it holds the receipt, the receipt is *inherited*, and the shard stores that. A list that ends the move then raises the fence, but the shard keeps the copy and reports whom it awaits. The leader
confirms the abort when the other shard has accepted a list that includes it. That shard would have refused the list after a commit, and refuses a commit after the list.

| Option | Verdict |
|---|---|
| Witness each commit before it is sent | Every freeze gets one more shard commit, and every commit up to nine log entries. Committed chunks would stay frozen while the witness shards are down, and a stop's drain would wait for them. Not built. |
| Make the donor the commit point: it applies a commit or an abort first | A dead recipient never blocks the donor. But every freeze and every drain gets one more shard commit, and a dead donor blocks a committed chunk that the recipient serves today. Not built. |
| The leader withholds the list until the other shard has accepted it | Both lists hold the abort, so each waits for the other. The next leader would also not know of the wait. |
| The shard refuses the whole list | The same deadlock, and a witness shard would block stops. |
| Keep every move that an earlier leadership opened | It needs no stored field, but a reshard's moves last for hours, so most of its cutovers would depend on both shards. |
| Any list of this leadership confirms | The first idea. A list with the lost commit can still be in flight with a higher term, and only a logged abort fences it (`abort-is-confirmed-by-any-list`). |
| **The shard keeps an inherited receipt** | Chosen. Ordinary moves and stops have no new step. |

**What followed from it.**

- A kept copy holds its chunks under their old indexes, so the shard defers new copies and a split. The recovery therefore takes a move's ranges from the shard with the receipt, and scales them.
- Outdated coordinators reuse move ids on other shards. With the ranges taken from the receipt, matching by id alone would complete the wrong move, so the recovery also compares the donor and the recipient. That was found by reading, and has no test.
- Such a shard has applied only a part of its list, so its report is no acknowledgement. `--wait-cleanup` and backups wait for it, and after 2.5 s it gets no new moves.
- Old log entries lack `keeps_inherited_receipts`, and apply as before.
- The main model has no rollback and keeps no receipt. A trace shows a kept receipt with the event `DeferDirective`.

**Cost.** Counted, not timed: a directive grows by 3 bytes, and the abort of an inherited receipt takes up to two more shard commits. If the coordinators fail over during a freeze while the recipient has no quorum, the
chunks stay frozen until it returns, instead of 5 s. The donor and the leader cannot tell that case from a lost commit, unless every commit pays for one of the first two options.

**Tests.** `inherited_receipts.pml` (111,652 states, three races), `InheritedReceiptTest`, whose `shardsThatContradictEachOtherAreRefused` shows the bug with the rule off, and `CoordinatorLossTest`, which now aborts moves after a lost commit.
100 seeds of that run passed, of which 26 kept a receipt beside a lost commit, and so did 300 seeds of `simulate`. On real processes, one run each, a reshard from one shard to two was held in its freeze with SIGSTOP while the
coordinators' disks were copied. One recipient was killed before the commit, and the old disks then aborted the job. Before the change the recovery exited 3, with half of the positions unowned. After it, the recovery completed the move with all 500 rows.
