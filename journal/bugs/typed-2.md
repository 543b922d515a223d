# typed-2: A `start` that waited for the coordinators left the hold, and denied that there was one

**Found by** a model testing the second fix of [fences-1](fences-1.md). 0.7.0 releases the hold in both cases.

**How it showed.** `start` began while the coordinators were down or starting. It exited 3 with "there is no default hold to release; ... another start released it, and chunks may have moved", and then listed that hold.

| Hold | Cause | Fix |
|---|---|---|
| That of `--stopped` | The coordinators log it when they first form, which was after the command had begun. | It counts as older than every command, because the cluster file has placed it. |
| An operator's, from just before a shutdown of all coordinators | Monotonic clocks do not count the downtime, so the hold seemed younger than the command. The coordinators then found no observed hold. | The start still exits 3. The client now says that no hold is known to be older, and the manual says to wait for `status`. |

**Why the second start is still refused.** Only a wall clock tells that hold from one that was placed and shut down while the start was delayed. A refusal costs one more command, and a wrong release costs a set of snapshots.
The logged reason is unchanged, so that 0.7.0 applies the entry alike, and `outcome` still shows it.

**Tests.** `ObservedHoldsTest.initialHoldPrecedesEveryStartUnlessAnOperatorHasUsedItsId` and `plainStartDoesNotDenyADefaultHoldThatRemains`.

**Cost.** None.
