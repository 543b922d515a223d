# seed-399: a founder that has missed the first history counts as a second empty disk

**Found by** a model that ran new simulator seeds: `./shardfence simulate --seed 399` violated Liveness.

**How it showed.** The coordinators of a new cluster found their group, and one fails before the first command. The other two begin the history. Before the first has returned and caught up, a second gets an empty disk, or one from before that command.
All three then run, but elect no leader, and `status` says "the disk is empty on coordinator-1 and coordinator-2". Only one disk was wrong. `recover --trust-disks` ends the wait, and the third coordinator has the whole log.

The window is wide if a server starts late, because the group is founded at once, but begins no history until every node has answered. On real processes that build waited for the 40 s of the observation, and 0.7.0 became healthy.

**Cause.** It came with the fix of [recovery-7](recovery-7.md). `UninitializedGroup.checkPeerHistory` discards a log that has begun no history when it meets a founder that has one. The replica is then empty, and its answers no longer count in a peer's recovery.
Each of the two empty replicas needs the answer of the other.

**Fix.** The log cannot tell which founding it belongs to, because every founding writes the same first entry. So the history names the disks instead.

1. A coordinator that starts with neither a history nor a log gives its disk an id, which is the random incarnation of that start. The identity file stores it, and the handshake announces it.
2. The leader lists the coordinators' ids in `initialize`, or in the beginning of `recover --coordinators`. They become `ClusterHistory.founder_disk_ids`.
3. A member whose disk is listed resets its log to the first entry, keeps its term, and joins the history once that is durable. It counts as an initialized disk. Any other member becomes empty, as before.

A listed disk was in use when the history began. If another disk has stood in for it since, it is an ordinary old disk.

| Option | Why not |
|---|---|
| Keep the log, as 0.7.0 did | That is recovery-7, which lost acknowledged stops. |
| Discard the entries, but always count as an initialized disk | A coordinator that was founded again without its mount looks the same, and may have acknowledged entries on its real disk. Its answer would let an old disk complete a quorum. It is the race `any-member-resets-its-log`. |
| Keep the whole log of a listed disk | The leader may have had only its handshake, so the log can be of an earlier founding, with a higher term. |
| An id in the founding's first entry | The founders write it independently, and would first have to agree. |
| Begin a history only when every founder has the leader's first entry | A founder that fails would block the bootstrap. |

**Compatibility.** No cluster version gates it, because every receiver may ignore the ids, and a member then becomes empty. Release 0.7.0 ignores the key of the identity file.

**Tests.** `FounderRestartTest`: `founderThatHasMissedTheHistoryRecoversBesideAnEmptyDisk` had no leader without the fix, and `diskOfAnotherFoundingCountsAsEmpty` keeps the safety. `founding.pml` has `ExactlyFounderDisksCount`.

**Cost.** One more write of the identity file at an empty coordinator's start, and 8 bytes for each founder in handshakes and in the leader's heartbeat replies.
