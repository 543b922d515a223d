# Diverged logs

**Problem.** Recovery covers one old disk. After a restore of volume snapshots all disks but the newest are old, and a quorum can resume without the newest: four of
five, or two of three with a revocation proof or shutdown tokens. `recover --trust-disks` does the same on purpose. The quorum then reuses terms and indexes
([leads-1](../bugs/leads-1.md), [leads-2](../bugs/leads-2.md), [consensus-5](../bugs/consensus-5.md)). Two things are needed: telling the histories apart, and making the one that has answered clients since the rollback win.

## Options

| Option | Why not |
|---|---|
| A restore flag, or a required order of starts | A weaker promise, and no help after `--trust-disks`. |
| Always wait for every voter | A group could never restart beside a dead one. |
| Jump the term after a recovery without some voter | The lost history can contain the same jump: in `leads-2 --tokens` both resume from the same tokens. |
| Terms from the wall clock | One clock that was ahead disables the protection for good. |
| A random id alone | It detects the conflict, but the late replica still wins with its higher term. A follower that has not learned the commit takes its own entries for a stale suffix. |
| Distrust a peer's log until it was checked | It also refuses votes in ordinary operation, where that can block an election. |

None of these was built; each failed on paper.

## Design

- **Ids.** The log's term field holds `term << 32 | 32 bits of the ballot id`. Log matching, the log store's format, the hints and the simulator's random draws stay as they were. The
  current term and the votes stay plain numbers: with ids as terms, the loser of a split vote would depose the winner.
- **Branches.** A leader whose electors have all heard from every member has a term above every disk's, so Raft's order is right. Any other writes a branch entry, and after its commit a confirmation, and serves only when
  that has committed. A quorum then knows durably that the branch is committed. A conflict is now one of a *committed* entry with a log that lacks it. That never decides anything in ordinary Raft, so refusing such logs costs no liveness there.
- **Who yields.** A follower never believes a leader's contradiction at once, because a paused leader of the old history can return after `--trust-disks` with the higher term. It withholds acknowledgements, and discards its state
  only when that leader has committed a new entry without it.
- **Per group.** Replacing the node's stores would also empty its replicas that have not diverged, while other nodes diverge in other groups. The replica takes an ordinary snapshot, and its rows stay as a RocksDB checkpoint.

## What went wrong

- My first plan saved the commit index in the hard state. A follower that restarts between the entry and that record acknowledges the entry without it. The confirmation is an entry for that reason.
- Ignoring every answer that lacks *another answer's* committed branch deadlocks when that branch was committed but never confirmed, and lost. Only a replica's own branches filter. An empty disk has none, and waits.
- I expected the race `late-log-wins-vote` to lose an entry, and it held: the followers' refusal alone keeps the late leader from committing. The model now also checks each leader's log at its election.
- 18 of the first 1,500 random restores hung. The 11 that I examined had the newest disk copied during a rebuild, so its log began after a state that no disk had. Going on would also hide the loss of a snapshot's source, which looks the same,
  so the group still waits and the manual excludes that case. Without it, 6,000 of 6,000 runs passed, 1,674 with a diverged replica.
- A contradiction used to throw, which failed every test. With the rebuild only the seeded runs still noticed one, as a model reviewing the tests found. Now `TestCluster` and `SimulatedCluster` throw unless
  the test allows a rollback, and the black-box check searches the nodes' logs.
- The simulator's membership check compared an entry's term with the leader's, and so checked nothing for one commit.

## Cost

One more commit in an election whose electors have restarted beside an absent member. 9 to 10 bytes for each id in an append. A rebuild, and the space of the old rows until the operator deletes `diverged/`. Nothing was timed.

**Tests.** `DivergenceTest`, `RandomRestoreRun`, `VolumeRestoreTest`, `branches.pml`.
