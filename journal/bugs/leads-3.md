# leads-3: a paused removal completed under `hold-while`

**Found by** a model testing backups.

**How it showed.** Another member restarted during the snapshots. The paused move ran to its end, `hold-while` exited 0, and 0 of 9,000 restored rows were readable.

**Cause.** `ReplicaMoveSupervisor` resumed any move while a previous member was unusable, although the move replaced a live server and added no redundancy.

**Fix.** An optional move stays paused until a member is lost, since that member's repair must wait for it. `hold-while` then exits 3. See [members-under-a-hold.md](../decisions/members-under-a-hold.md).

**Cost.** A move for evenness whose source has just died stays paused for the repair timeout, as any repair would wait.

**Test.** `NodeRemovalTest.pausedRemovalStaysPausedBesideAnAbsentMemberUntilThatIsLost`.
