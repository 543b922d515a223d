# A second replica confirms each page of a backup

## Problem

A row that was missing or outdated on the uploading replica was so in the backup, with exit 0.

Reading the code showed a worse case. A `DEL` of that row writes no delete record on that replica, and afterwards all replicas have equal rows, so no scrub finds anything. An increment from that replica then keeps the deleted row, and so does every later one.
`WrongRowProcessTest` has both cases.

## Options

Every replica pins the cut at the same log index, so no new entry is needed. Compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Scrub before each backup | Three more reads, and it shows neither the cut nor its delete records. |
| The command compares one digest of the whole cut from two replicas | An upload continues from another replica's progress, so no replica's digest describes what was uploaded. A mismatch would also discard hours of work, and name no range. |
| **The reader asks another voter for the digest of each page, before it passes the page on** | Chosen. Whatever is in the repository is confirmed, so any replica may continue. The confirmer keeps no state. |

If the digests differ, the third replica is asked. An agreement counts only from a replica of another [origin](copy-confirmation.md), unless no replica disagrees. The range goes to the scrub, as for a move.

The first version still failed the test of the delete. A replica uploaded only the row versions for which it had records, so one that lacked the only record asked nobody. It now reads every version since the base.

## When nobody can confirm

Both other replicas may be down, or have restarted since the cut. Failing then would give up a night's backup for a fault that is much rarer than two restarts, at a time when the shard has little redundancy.
So at first the page was uploaded, and the server logged that. That was [too lenient](../bugs/unconfirmed-page.md): now only a shard with one live replica goes on, and any other takes a new cut.

## Cost

The servers read and check every row twice for each backup, also for an incremental one, and exchange two messages for each page. The two reads run at the same time.

## Not covered

`snapshot` pins its rows on the leader alone, without a log entry, so nothing can confirm them. The scrub does not repair a missing delete record: each increment that needs it passes to another replica.
