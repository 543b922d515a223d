# Bugs that the simulator found

Seed numbers belong to the commit at which they failed; the regression tests are scripts and do not depend on them.
The four scripts in `RegressionTest` were each run without their fix, and failed.

## A stale leader reverted a replica change

Seed 25370, the only one of 37,000. Shard 0 had moved from servers {4, 5, 6} to {4, 5, 8} while 4 was down, and the
coordinator had released 6. Server 4 came back with its old topology, became leader, and drove the membership back to
{4, 5, 6}. Server 6 then learned the topology and deleted its replica while it was a voter. One empty disk later the
group waited for 6 for ever. Reasoning, not seen: the deleted voter is a wrong disk that nobody counts, so one more
could lose data.

Cause: the target members come from the coordinator, outside the group's log, and nothing ordered them. Fix: each
membership entry carries its target's version, a leader with a lower version changes nothing, and a change is reported
as finished only when an entry has the current version. Versioning every topology was rejected, because it costs each
shard a log entry for each topology version. Only a change in progress has a version.

The liveness phase saw this bug only by way of a second fault. The invariant `MembersAreHosted` now sees it at the
proposal, and the fault `TOPOLOGY_LOSS` makes stale topologies frequent.
Test: `RegressionTest.leaderWithAStaleTopologyDoesNotRevertAReplicaChange`.

## Recovery waited for a removed voter

Seed 5835. The voters shrank from {7, 5, 4, 6} to {7, 4, 6}, and 5 deleted its replica. The other three restarted
without a durable commit index, could not tell that the change had committed, and so needed a majority of the former
membership, which included 5. Fix: the leader repeats the final membership in one more entry, which proves the commit
after any restart, and only then reports the change as finished.
Test: `MembershipTest.recoveryDoesNotWaitForRemovedVoter`.

## A leader with a hung disk never handed over

Seed 5973. The leader stopped applying entries while its disk hung, and a transfer waited until everything was applied.
Every transfer timed out, and the leader's heartbeats prevented an election. Fix: a transfer does not wait for applying
while that is paused. Test: `ElectionTest.leaderWithHungDiskHandsOverAlthoughApplyingIsPaused`.

## A server never learned of a new coordinator

Seed 4814. A server came back with a topology from before a coordinator joined, and that coordinator led. Only the
leader answered heartbeats, and the server sent it none. Fix: a follower relays the topology to a server that stays
behind (`TopologyRelay`). Test: `RegressionTest.serverLearnsOfALeaderThatJoinedWhileItWasDown`.

## An invalid reshard became a rejected one

Seeds 1851, 2068 and 4660. A reshard of an empty range got `invalid`, which is not recorded. An abort then barred its
id, and the retry got `rejected`. The checker could have been told to ignore `invalid`; the product was changed
instead, to validate before it looks at the bar. A command that names a shard which does not exist yet can still be
`invalid` first and succeed after `shard add`; the workload does not draw that case.
Test: `RegressionTest.invalidReshardStaysInvalidAfterItsAbort`.

## Replicas listed moves in different orders

Seed 8 and 43 more of the first 2,000. A coordinator restored from a checkpoint had its move indexes in copy order, and
its peers in order of last change. The order reached the traced effects and, by reading the code, a drain's list of
blockers, but no recorded outcome. Fix: sort by move id. Test: `RegressionTest.restoredCoordinatorAbortsMovesInTheSameOrder`.

## A pipelined snapshot starved on a lossy link

Seeds 897 and 95691 of a campaign of 100,800: every snapshot of one shard failed for 120 s. A shard refused a page whose predecessor it had not read.
So after one lost request, up to fifteen others polled until it was resent, and the trace shows little else. The inferred cause is that their own
losses, each with a doubled timeout, used up the 30 s. The shard now reads ahead to the requested page, and both seeds pass.
Test: `PagedSnapshotTest`.

## Empty batches earned write credit

Seed 210335 at 6e684c02: a reshard had not caught up after 120 s. The first guess was that `EventLoopShare` starved the sender. A log of each batch showed
the cause instead: the balance of `WriteCredit` rose steadily from 64 bytes to 120 KB. A write was charged its key and value, but a batch earned three quarters of its whole
message. With 32-byte pages, a pass over the stored changed keys sent one batch for each key, most of them without a row, and so earned more than
the writes during the pass cost. No write waited, and every pass ended with new changes. With production limits the same holds for small rows, whose
trailer and framing earned credit too.

Fix: a batch earns credit for its keys, users' values and delete records only. With that change alone, the seed passes at its commit.
Test: `CopySenderTest.onlyUserBytesEarnWriteCredit`.

Found by reading, not reproduced and not changed: the rewrite of a cached key is free even if the current pass has already sent that key, and the next pass
earns credit for it. That is at most 8,192 rows a pass.

## A source's rate limit was reported as the network

Seed 439007 at d0e1cbc6: two rebuilds received no byte in 120 s, and reported `REBUILD_WAIT_NETWORK`. Copy requests had charged their source's outbound bucket
483 KB ahead of a `--server-rate` of 2,000 bytes a second, which takes four minutes to pay. The wait was right, but its reason was wrong: a receiver
knew only its own rate limit, and learned of a wait at the source only from a piece. So neither an operator nor the liveness phase had a reason to raise the rate.

Fix: `TableStatus` says whether the rate limit delays the source. With that change alone, the seed has the same timeline until the liveness phase removes
the rate, and passes. Test: `TableTransfersTest.sourceRateLimitIsReportedBeforeTheFirstPiece`.

Not changed: by the code, such a fetch ends after 10 s without a piece and its file is exported again. The source's queue grew to 3,822 requests of at most 4,096.

## A restart made the log's first entry unsendable

Seed 508086 at 779f0774: all three replicas of a shard waited for a snapshot. Node 7 had just been rebuilt at index 51. Node 8 discarded its unusable state for node 4's
snapshot at 57, and node 4 got an old disk during that transfer. Node 7's state and node 8's log from 52 still held everything. But node 8 restarted, and
the stored log lacks the term of entry 51, so `RaftLog.restore` made 52 its base. Node 7 was now behind the log, and no replica had a later state.

Fix: the hard state saves the base's index and term. Keeping the base entry in the log was rejected, because an idle group would pin a log file.
The seed passes with the fix, but that proves nothing, because the added writes change its schedule before the fault.
Test: `RetentionTest.memberAtTheBaseIndexCatchesUpFromTheLogOfRestartedPeers`.

## Bugs of the simulator itself

- Seeds 200 and 1185: the recorder omitted calls that were still in flight at the end, so the checker did not know
  that a start had already been sent. They are now recorded as unanswered.
- Seeds 1604, 27905, 29182 and 34396: a disk stall of up to 60 s outlasted the end of the faults, so the liveness phase
  began without a quorum. A stall now ends with its fault. No check or bound changed.
- Seeds 227775 and 229119: a replica had not recovered after 120 s. The first guess, the revocation of dead voters, was wrong. A message's arrival time was fixed when it was sent,
  so large values that met a capped link blocked its lane long after that fault: for 172 s and 136 s of the liveness phase. The backlog now departs when all faults end.
  Doing so at the end of each fault would be more realistic, but would remove the blocked lanes from the fault phase and change every such run. Without the one
  new call, seed 227775 has the same trace hash as before; with it, both pass. No check or bound changed. Test: `FakeNetworkTest`, which also showed that the first
  fix forgot the messages sent after the cap was lifted.
- `stale-leader-reply` was first caught for the wrong reason: its switch also skipped the `id_conflict` check.
- The shard election scenario sent its aborts in a fixed 16 ms, and its own coverage assertion failed when an election
  took 25 ms, one 20 ms stagger step more. Half of the aborts now start at the first granted vote, and all jobs move
  chunks to the shard that elects, where one in eight did.
