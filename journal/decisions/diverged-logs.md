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

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/recovery.md) has the outline.

### Diverged logs

After a restore of [volume snapshots](../../docs/operating/snapshots.md#volume-snapshots), or after `recover --trust-disks`, a quorum can resume without a replica that has later entries. The quorum then writes other entries under
the same terms and indexes, and the two logs have **diverged**. When the late replica returns, plain Raft could take its log for the better one.

The rule is that the log which has answered a client since then wins, even if the other has the higher term or is longer. The late replica keeps its old rows in
[`diverged/`](../../runtime/storage/README.md#files), logs a warning, and is rebuilt. It does not vote meanwhile. These mechanisms enforce the rule:

1. An entry stores its term as a **leadership id**: the term and 32 random bits. Two logs match only if these ids are equal, so a reused term is noticed.
2. A leader that may be resuming without a later replica first writes a **branch** entry, and then an entry which says that the branch is committed. It serves only after the second has committed, so a quorum knows the
   branch durably before any client gets an answer. Such an election takes one more commit.
3. Votes, recovery answers and snapshots carry the newest 64 branches. A replica ignores a log that lacks a branch which it has committed, so a late replica wins no election and raises no floor.
4. A follower whose committed entries the leader lacks acknowledges neither entries nor reads. A leader of the losing log therefore loses its quorum.
5. Once the leader has committed a new entry without that follower, it tells the follower to take a snapshot.

A leader writes a branch if one of its electors has, since it started, neither heard from every member nor committed a branch that it voted for. Any other leader needs none: either its term is above that of every disk,
or its electors already refuse the absent member's log.

If the late replica returns before any client was answered, its entries may stay. Until it is rebuilt, it is the group's one [wrong disk](../../docs/internals/recovery.md#limits).

### When no rule decides

A replica whose log cannot serve goes on waiting, and `status` gives the reason.

| The waiting replica | `recover --trust-disks` |
|---|---|
| Has diverged from a peer that has committed entries since it started, and that has all branches committed here | Rebuilds it from that peer, also if the third voter is dead. Its rows stay in `diverged/`. |
| Has diverged otherwise, and the other running voters are no quorum | Exits 3, because nothing shows which history is the later one. Start the missing voter, or empty the late node and run the command again. |
| Is in a rebuild, and no peer's log reaches the start of its own. It then answers no recovery. | Rebuilds it from the best peer if all voters have answered. Otherwise exits 3. |
| Has an empty disk, and its peers answer with two diverged logs | Run it after you have stopped the late node. |

A log is **undecidable** for a replica if all of its 64 branches follow those that the replica has. That takes 64 restarts beside an absent member. The log may then continue the replica's own or have diverged from it.
The replica does not vote for it, and its recovery waits unless the other answers suffice. It acknowledges nothing to such a leader until their entries match. If the leader has discarded those entries, the replica is rebuilt as a diverged one.
A group that needs its vote waits, and `status` reports a diverged log.
