# The check of 0.7.0's store files, replica comparison and chunk moves

A model that wrote none of this code read it, ran it, and reviewed the changes of its tests.

## Found

| Finding | State |
|---|---|
| [Lookups missed rows with two copies of RocksDB](../bugs/two-copies-of-rocksdb.md) | Fixed |
| A throttled rebuild can start over for ever | Fixed, see below |
| `Cluster.find_pid` of the regression cases matched a node's name only. Outside a PID namespace it made this check pause a server of another cluster. | It matches the cluster file too |

### A throttled rebuild can start over for ever

`WriteAllowance` forgives the bytes beyond the allowance at each progress, so that writes never stop. Some writes thus pass in each tick of 50 ms, however slow the transfer is.
If those alone fill the log's budget before the transfer ends, it starts over, each time with throttled writes. No row is wrong, and the old replica stays. The class is as in 0.6.2, and `docs/concepts/placement.md` says to raise `--server-rate`.

To see it, set `FakeStoreFiles.CHANGE_ODDS` to 4 and run `SnapshotTest.newMemberJoinsAlthoughWritesOutranItsFirstTransfer`: 66 attempts in 400 simulated seconds, and none ends. With today's value its last attempt has logged 32,754 of 32,768 bytes shortly before its end.

Forgiving nothing beyond the target would end the loop, but could then refuse nearly all writes for the rest of a long transfer. So only the burst within 500 ms of a release of the throttle is now a deficit, and the excess of a stall is still forgiven.
`newMemberJoinsAlthoughItsTransferIsFarSlowerThanTheWrites` never ended without that, and now ends in its first throttled attempt. It was not tried on real processes, whose budget is far larger.

A wrong guess: that so slow a transfer also seems stalled between its pieces, and so needs a growing timeout. Under the operator's rate the pieces shrink, and the test passed at 50 bytes a second.

## Read, without a finding

| Code | Looked for |
|---|---|
| `CheckpointLayout`, `StoreFileExport`, `TableEntries`, `RangeTombstones` | An older entry that overrides a newer one, also with the sequence numbers of a third store; lost deletions |
| `IncomingSnapshot`, `SnapshotExporter`, `SnapshotReceiver` | A base without its changes after a pause, a refusal, a crash or a new source |
| `StoreWriter`, `Flusher`, `DeletedRanges` | A jump of the sequence number that makes a deletion seem durable |
| `RowCache`, `Overlay`, `KeyLookup` | A cached row that outlives a range deletion or an ingestion, also a refused one |
| `CopyComparison`, `ReplicaOrigin`, the confirmation of delete records | A comparison of two copies of one replica |

## Real processes

One coordinator, three replicas, and 40,000 imported rows of 3 kB. One client read, overwrote and deleted rows throughout, half of the time among 300 keys, and checked each reply. In a check, the new replica leads and answers a `GET` of every key.

| Steps | Acknowledged writes | Checks | Wrong replies |
|---|---|---|---|
| `node replace`; `stop` at 23 of 116 MiB, which added nothing for 4 s; `start`; `abort` at 47 MiB, which left no file; `node remove`; SIGKILL of the receiver before its first file | 6,914 until the check | 1 | 0 |
| The same, with the SIGKILL at 24 MiB, after which the transfer resumed. Then SIGSTOP of that leader, a repair elsewhere, and a rebuild on the same process, which had read every key before. | 11,453 | 3 | 0 |
| Two shards: three reshards, of which one moved chunks back, and an aborted one. Then `node remove`, SIGKILL of the source at 12 MiB, and a reshard during the transfer. A scrub found no difference. | 6,458 | 1 | 0 |

In the last run the source was down for about 10 s, and both transfers started over. The first run ended after its check, because of the `find_pid` fault.

Not run: a rebuild in place of a voter, a nearly full recipient, a store with thousands of files, an incremental backup after a rebuild, and `node add --hosts-file`.

## The changed tests

| File | Verdict |
|---|---|
| `LearnerComparisonTest` | **Weaker.** The requested scrub took the only case with a voter down off the default path. `equalReplicaMovesWhileAnotherVoterIsDown` restores it, and both pass. |
| `MoveSchedulingTest` | **Weaker.** The new assertion is right for large chunks, but one run for each pair still holds for small ones and had no test. `eachPairMovesOneRunOfSmallChunks` has the old assertion, and passes. |
| `SnapshotTest`, `FakeStoreFiles` | The fake's parameters were changed after three cases failed. With the first ones, the same three fail. Two depend on their setup: one crashes the receiver before a page is recorded, and one isolates a node for only 14 to 18 ms, so it need not take the other voter for dead. **The third is the open finding above.** The slow-checkpoint case fails without its timeout. |
| `NodeRemovalTest` | Only additions. The case of `node replace` fails without the wait. The removal of two servers does not bound the count of copies. |
| `ExportIntegrityTest` | As strict: it still requires the export to fail |
| `LargestChunksTest`, `ReshardCatchUpTest`, `LocalTransfer` | As strict: a new type, a new case and an overload |
| `WrongRowTest`, `WrongRowScenario` | As strict: helpers moved unchanged |
| `RocksStateStoreTest.ingestedTableIsLinkedAndStaysWhenSnapshotsAreReleased` | It failed under load, and its snapshot now has another range. With the snapshot open for 2 s the old steps failed 3 of 3 times, and the new ones 0 of 5. As strict: without `bottommost_file_compaction_delay` they fail 3 of 3 times. |
