# How strong are the Raft tests?

**Problem.** The first 6,000 seeds of `RandomFaultRun` found no bug. That proves little unless the run can find one.

I removed one safety rule at a time and counted the failures in seeds 0 to 999.

| Rule removed | Failing seeds | Scripted test |
|---|---|---|
| A read waits for a quorum | 91 | `deposedLeaderConfirmsNoRead` |
| Recovery waits for a majority of answers | 55 | `oldDiskWaitsForThePeerThatHoldsItsLostEntry` |
| Votes respect the recovery floor | 29 | |
| A follower acknowledges only what is synced | 7 | `commitsNothingUntilQuorumOfDisksHasIt` |
| A new incarnation discards counted acknowledgements | 1 | `acknowledgementOfEarlierIncarnationDoesNotCommit` |
| Only an entry of the leader's term commits by counting | 0 | `entryOfEarlierTermDoesNotCommitByCountingReplicas` |
| No vote in the recovered term | 0 | `neverVotesInRecoveredTerm` |
| A recovering replica does not count | 0 | `recoveringReplicaCountsForNeitherCommitsNorReads` |

Random faults do not reach the last three within 1,000 seeds, so they depend on their scripts. Two of those scripts were
written because of this table.

Reading the code found two faults that no seed had shown:

- A checkpoint can be durable before the log store's record of the term. After a crash the replica could then take a stale
  leader's conflicting entry for a contradiction of committed state, and stop. The checkpoint now holds the term.
- The leader cached entries until its slowest live follower had been sent them. One slow disk could take the whole shared
  cache and make every other group read from disk. Entries now leave the cache when they are applied.

## What 20,000 more seeds found

Six of seeds 6,000 to 25,999 failed, from four faults. Each now has a scripted test.

| Seeds | Fault | Fix |
|---|---|---|
| 6189 | **Wrong answer.** During a snapshot installation the hard state, with the snapshot's commit index, became durable before the checkpoint. After a crash the replica applied its old, divergent log up to that index. | The saved commit index carries its term, and counts only if the restored log holds that entry. |
| 16257, 19428, 22423 | A learner was promoted before its own recovery was durable. After a restart it counted as an empty disk. With one really empty disk, each waited for the other's answer for ever. | Append replies say whether recovery is complete, and promotion and leader transfer require it. |
| 10195 | The leader lost its disk after only learners had its last entries. These became the voters' floor, and no voter could be elected. | A learner campaigns as a last resort and then hands over. I also considered leaving learners out of the floor, but a promoted voter that does not know of its promotion causes the same halt. |
| 9467 | A late copy of a snapshot's first page restarted the transfer at the receiver, behind what the sender could still send. They polled each other for ever. | A poll names the sender's first available page, and the receiver ends a transfer that is behind it. |

So 6,000 clean seeds were not enough: the one wrong answer appeared once in 26,000.

## Former memberships

Seeds 0 to 44,999 on the fixed code then gave two histories that diverged (12682 and 31646). In both, a *removed* voter had
an old disk. Nobody sends it the log, so it never catches up, and it answered a second recovery with its outdated log.
Together with other removed or lagging voters it formed a majority of a former membership, which elected a leader.

Strictly these are two wrong disks at once. But the first one never heals, so the test keeps demanding this case. Answers now
carry the last entry known to be committed, also when the sender only heard of it, and no floor may be below it. Unlike a
floor, a committed position can be passed on freely, because some log always reaches it. This also stops the search for the
lowest floor from ignoring an answer that proves a newer membership, which seed 12682 did.

It is a mitigation, not a proof. The knowledge is in memory, and a removed voter that never heard a newer answer has none.

## Found by the whole-system simulator

- A removed voter deleted its replica as soon as its removal committed. After a power loss nobody knew of that commit, so
  every recovery waited for the previous membership, and so for the deleted replica. Saving the commit index had only narrowed
  the window, and my script had hidden it by waiting 100 ms. The leader now logs the final membership a second time.
- A leader with a hung disk paused applying for its checkpoint, and its transfer waited for applying. It led for ever.
