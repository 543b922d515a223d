# seed-117002696: a copy of a fake disk lost its version marks

A bug of the simulator's disk. The replicas did not diverge, and neither the product nor the invariant has changed.

## How it showed

A campaign before the release of 0.8.0 found it, at 79ecb80b0. It also failed at f39cf4c8c.

```
$ ./shardfence simulate --seed 117002696
Seed 117002696 violates ReplicasAgree: the scrub of shard 5 logged scrub_result { progress { disputes { from { } state: DISPUTE_STATE_SUSPECTED } copy_mismatch_count: 1 } }
```

The first guess was `COPY_DAMAGE` or `EXPORT_DAMAGE`, but the seed enables neither. The mismatch came from the confirmation of a page of an incremental backup.

## Cause

| Time | Event |
|---|---|
| 2,104 ms | Move 7 commits chunk 2 to the new shard 5, on nodes 4, 5 and 6. |
| 2,130 ms | The fault injector copies the disk of node 5. |
| 2,430 ms | Node 5 restarts on the copy. |
| 4,623 ms | `backup-00002` begins to upload the rows of version 2 and later. Node 4 reads 10 rows of shard 5, and node 6 confirms them. Node 5 reads 7. |

An incremental scan [skips what was written before a version's mark](../decisions/incremental-reads.md). `FakeDisk.copy` copied the state and the table files, but not the marks. Temporary output showed that node 5 marked version 2 of shard 5 a second time, on the copy, which had no earlier mark. Its scan then skipped three rows of version 2, and the chunk's two rows of version 1. With skipping turned off for that cut, the seed passed, so node 5 had all of the rows.

An ingested file can survive a crash that loses the state before it, so a mark that the log's replay makes can cover moved rows. For that reason `KeyValueStore.markVersion` promises that a mark is durable before any later ingestion, and `VersionMarks.addMark` ignores a repeated version. The copy broke that promise. The real store keeps its marks in its own directory, in `marks/`, so a copy of a volume has them.

## Fix and test

`FakeDisk.copy` copies the marks. `SeedsTest.oldDiskKeepsItsVersionMarks` runs the seed, which fails without the fix. With it, the trace hash equals that of the run without skipping, `be7880d19874fd15`.

## Not tested

`MarkFiles.loadMarks` deletes a damaged file of marks. If the same start replays a version's directive after a file of that version was ingested, a real replica might skip rows in the same way. This comes only from reading the code. In the seed, the confirmation by a second replica detected the incomplete page.
