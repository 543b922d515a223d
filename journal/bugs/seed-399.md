# seed-399: a founder that has missed the first history counts as a second empty disk

**Found by** a model that ran new simulator seeds: `./shardfence simulate --seed 399` violates Liveness.

**How it shows.** The coordinators of a new cluster found their group, and one fails before the first command. The other two begin the history. Before the first has returned and caught up, a second gets an empty disk, or one from before that command.
All three then run, but elect no leader, and `status` says "the disk is empty on coordinator-1 and coordinator-2". Only one disk was wrong. `recover --trust-disks` ends the wait, and the third coordinator has the whole log.

The window is wide if a server starts late, because the group is founded at once, but begins no history until every node has answered. On real processes this build waited for the 40 s of the observation, and 0.7.0 became healthy.

**Cause.** It came with the fix of [recovery-7](recovery-7.md). `UninitializedGroup.checkPeerHistory` discards a log that has begun no history when it meets a founder that has one. The replica is then empty, and its answers no longer count in a peer's recovery.
Each of the two empty replicas needs the answer of the other.

**Not fixed.** The discarding coordinator cannot tell whether its log belongs to the group that has begun the history: every founding writes the same first entry. These were rejected by reading:

| Option | Why not |
|---|---|
| Keep the log, as 0.7.0 did | That is recovery-7, which lost acknowledged stops. |
| Discard the entries, but go on counting as an initialized disk | A coordinator that was founded again without its mount looks the same, and may have acknowledged entries on its real disk. Its answer would let an old disk complete a quorum. |
| Give each founding a random id, and keep the log if the history's group has the same | It is exact, but changes the stored format and the protocol, and needs `founding.pml` first. |

**Test.** `FounderRestartTest.founderThatHasMissedTheHistoryRecoversBesideAnEmptyDisk` is expected to fail, and also checks the remedy. It is scripted, because any change of the product changes what a seed does.
