# A second replica confirms each batch of a copy

## Problem

[Row checksums](row-checksums.md) cannot show a row that is absent, or present in an older version. A move read one replica and then deleted all three.
`WrongRowTest.withoutTheConfirmationAMoveLosesARowThatItsExporterLacks` still shows the loss, with the rule switched off.

## Options

Compared by reasoning; only the last was built. `confirmation.pml` has it, and races for three of the mistakes below.

| Option | Reads of each row | Verdict |
|---|---|---|
| Scrub the copy's ranges before the commit | 4 | Compares what the replicas hold later, not what was sent. |
| Compare the recipient with a second donor replica under the freeze | 3 | The only moment at which both stand still, but users wait for a read of the whole copy. |
| A second replica digests the file's range afterwards | 2 | Every write in between is a false mismatch (`confirmer-reads-later`). Excluding the changed keys needs a second round, and the exporter's hash of every row. |
| **A log entry names two replicas, which both read as of that entry** | 2 | Chosen |

The confirmer runs the export's own loop without the file, so it ends at the same row without being told where, and both run at once. The digest is a sum of hashes of the stored checksums.

A batch is sent only after its confirmation. Sending first would hide the latency, but the recipient's cursor would then need to say how far it is confirmed, since it is all that a new leader knows.
The entry also replaces the request's applied index and leadership id, with which a follower used to prove that it was current.

## What it nearly got wrong

- **The freeze.** A new leader guessed that the recipient was at the beginning, and built that batch. With a confirmation in it, the guess would have delayed a frozen chunk. It now asks for the cursor first.
- **The changes.** Confirming them would put a follower into every freeze. But a changed row that the leader has lost would be sent as a delete. The record of a changed key, which is derived from the log, now holds a checksum of what was written. A row that differs from it is damage,
  unless the record has a later index by then, in which case a later batch sends and checks the key again.
- **A replica's copy agrees with it** (`copy-confirms-source`). Replies carry the scrub's origin, and the leader repeats the batch with another confirmer if there is an independent one.
- **The follower's delay.** It collects entries for 40 ms before it applies them, which would have been added to every batch. The leader's request now ends that delay.
- **A lagging confirmer.** A silent exporter is replaced after 1 s by the leader itself. Nobody can replace the last confirmer, so one that was late before gets 10 s.

## After a mismatch

The first plan restarted the copy under a new id. That discards only confirmed rows, of which a reshard may have terabytes, since the differing batch never left. So the copy just stops at its cursor, and the range becomes a
[dispute](disputed-ranges.md). Asking the third replica and going on would be right too, but the commit would then delete the evidence of a faulty machine.

## Rebuilds

The source checks every row's checksum, in its export and before the receiver discards anything. A missing row is harder: a snapshot takes hours, and no third replica holds the state of its index for that long.
So the scrub never lets a source and its copy outvote the third (`copy-outvotes-original`), and a rebuilt replica now asks for a pass at once, instead of within two weeks. That costs three more reads of the shard, under the pacer.

That alone was a race: a second replica move could remove the last good replica before the pass got there. So a learner that replaces a working voter is now [compared before its promotion](learner-comparison.md).
The model also shows that a missing row, a rebuild from that replica, and a flipped row on the third leave no right copy. That takes two faulty machines.

## Cost

Each batch of a scan takes one more entry in the donor's log, and two messages. The CPU time is in [row-checksums.md](row-checksums.md#cost).
Delete records were at first not confirmed, which [could bring a deleted row back](../bugs/unconfirmed-delete-records.md).

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/copies.md) has the outline.

The donor deletes its rows after the commit, so a row that its exporting replica lacks would be lost. For each batch of a scan, the donor's leader therefore logs an entry that names two replicas. Both read the batch
as of that entry, and check each [row's checksum](../../docs/operating/scrub.md#row-checksums). One builds the batch, the other only digests the stored checksums, and the batch is sent if the digests are equal.
The leader prefers a confirmer that was not rebuilt from the exporter, or the reverse, and then the one that would finish first, so a slow replica does not set the pace. A shard with only one live replica sends its batches unconfirmed.

The records of earlier deletes, which incremental backups need, are confirmed in the same way. If they differ, the move goes on without them, the donor logs an error, and the recipient's next backup is a full one.

If the digests differ, the batch is discarded and the copy stops advancing. Nothing is deleted. The leader logs an error, `status` and the metric `copy_mismatches_total` count it, and the [scrub](../../docs/operating/scrub.md#findings)
compares that range on all replicas and has the wrong one rebuilt. The copy then resumes at its cursor, unless the balancer has aborted its move meanwhile.

A row that changes during the copy is instead compared with the checksum that its write left in the record of changed keys. That needs no other replica, so neither a freeze nor a stop waits for one. That proved [insufficient](change-confirmation.md).
