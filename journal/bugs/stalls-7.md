# stalls-7: two of three wait after all have stopped (fixed, from five servers on)

**Found by** a model testing stalls. All nodes were killed, and one of a group's three did not return. For three coordinators a clean shutdown sufficed.

## Fixed: a power cut among five or more servers

[Commit witnesses](../decisions/commit-witnesses.md) are the nodes outside the group that the first proof below asks for. `guarantees/stalls_7.py` kills seven servers under load, starts six and checks every row.

## Fixed: the coordinators' clean shutdown

**Cause.** Coordinators left no shutdown token, because no group can grant its own.

**Fix.** A shard's log grants it, by the rule with which the coordinators grant a server's. The token names that shard, so every copy of the disk asks the same one.

| Option, by reasoning | Verdict |
|---|---|
| A record on each of some servers | Unsafe. Servers whose disks are replaced one after the other, each within promise 9, forget that a token was used. |
| A shard's log, with a token that exempts from revocation, as a server's does | A regression. One machine is shut down and a second crashes: the coordinators and the shard would each wait for the other to cancel a token. |
| **A shard's log, without that exemption** | Chosen. A coordinator also gives its token up when a peer recovers without one, or knows a later membership. So no recovery that worked before waits for a shard. |

An earlier analysis rejected the last option, because the coordinators' safety then also rests on a shard. It does so only beyond promise 9: that shard must lose the grant, and a coordinator must also return with a copy of its cleanly stopped disk.

A review found two faults in the first version, and `CoordinatorShutdownTest` showed both. A start that recovered without its grant stopped asking for it, so two old disks could later resume without the third, where they had waited before.
And a coordinator whose peers had both been replaced kept its token for ever, because it ignored the only leader.

The model now has two nodes with tokens, which may be revoked or give them up. It treats the granting log as reliable.

**Cost.** One entry and key in a shard for each such start.

**Tests.** `CoordinatorShutdownTest`, and the model's `coordinator-tokens`. Seeded runs now seal coordinators too.

## Why three machines have no fix

The proofs assume that two of three replicas commit while the third is slow (promise 8), that one disk in each group may be any earlier copy of itself (promise 9), and that safety rests on no clock.
In each, A and B return and C does not.

**Power loss.** Take any run up to a time t.

1. In run 1, all lose power at t.
2. In run 2, only A does. B and C acknowledge a write w, as they must. Then they lose power too, and B's disk is replaced by its copy from t.

A and B start on the same bytes in both runs, so they act alike. If they resume in run 1, they lose w in run 2, which has one wrong disk.
Only a node outside the group could tell the runs apart, and only if it durably learns of A's absence before w is acknowledged. Every write beside a slow replica would then need the coordinators, and every stop beside a slow coordinator would need a shard,
whereas each works today with its own quorum alone. On three machines even that fails, by the next proof.

**A crash soon after a silent death.** C has been silent, but is not revoked yet, at time t.

1. In run 1, C has lost power. B loses power at t, and starts again.
2. In run 2, C was only cut off. At t it returns and A is cut off. B and C acknowledge w, both lose power, and B starts on its disk from t.

A and B cannot tell the runs apart, so they must wait. No timeout closes that window, because both failures can come at once. A shorter one narrows it, but then a voter that was only paused
can no longer replace a dead leader (`RestartBesideDeadVoterTest.voterThatWasPausedForAMinuteStillReplacesADeadLeader`). The 2 minutes are [a judgement](../decisions/restart-beside-dead-voter.md#when-to-revoke) between those two outages.

**Clean shutdown of three machines,** each with a coordinator and a server. In run 1, all are shut down at t. In run 2 the same happens, and machines B and C then start without A. If any two machines resume, these do, and they acknowledge w.
Then both stop, and machine B gets its disks from t, which is one wrong disk in each group. No node that returns differs between the runs. So of the three pairs, at most one may resume.

**A coordinator that was revoked,** because it stopped well before the others. Say that was B, so A and C may each recover from the other alone, which keeps them available after a crash. If A and B could resume and acknowledge w,
an old disk of A could later recover from C, and lose w. A and B cannot rule that out, because C may have crashed with its proof. Making each use of a proof ask a shard is the regression in the table.

Five coordinators resume without one of them in all these cases. `TwoOfThreeWaitTest` shows the waits after a silent death and on three machines, and that the third node's return ends them without a loss.
