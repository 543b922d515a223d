# backup-15: `hold-while` exited 0 across a repair

**Found by** a model testing backups.

**How it showed.** A dead server was repaired between two volumes' snapshots. After the restore 2 of 4 shards never elected a leader.

**Cause.** `hold-while` checked only that its hold was unbroken.

**Fix.** It exits 3 if a node or replica was added or removed during its command, or such a change was running at its start. See [members-under-a-hold.md](../decisions/members-under-a-hold.md).

**Test.** `HoldWhileRepairTest`. The first script required exit 0 as part of its setup, so it now ends there; this test has the same trigger and requires exit 3.
