# core-5: A failed sync within an ingestion left a store that never opened

**Found by** a model that tested the core with failing syncs, first in a recorded run under load.

**How it showed.** Syncs of the manifest began to return `EIO` or `ENOSPC` while a recipient ingested a table file. The node exited, and every later start
said `state/000021.sst is missing`. Replicas ingest at the same moment, so one outage of shared storage made all rows of both shards unreadable.

**Cause.** RocksDB has appended the ingestion's record to the manifest when the sync fails. It then deletes the file, unlike the output of a failed flush or
compaction, which it quarantines. Until a new manifest is installed, the current one names a missing file. `StoreWriter` took the failure for a harmless gap,
and the next attempt or ingestion also removed the last other link in `state/`.

**Fix.** `IngestionLink` is the link through which a file is ingested. It now stays through the retries on a full disk, and after any other failure until a
flush has written a new manifest. A start that finds the link opens the database read-only, and links the file back if the manifest names a missing file of
that size and key range. The store's contract already lets an ingestion outlive its batch. Copies and snapshot rebuilds share this code, and nothing else ingests.

Rejected: restoring the file after the normal open, because a compaction may need it first. Dropping the file from the manifest needs an edit of the
manifest that RocksJava does not offer. Waiting for the next ordinary flush leaves one link for each failure, without a bound.

**Cost.** A failed ingestion waits for one flush. A start after a crash within an ingestion reads the manifest twice.

**Tests.** `FailedIngestionTest` fails the real sync in a server with the only replicas. `RocksStateStoreTest.ingestedTableThatRocksDbDeletedIsRestoredFromItsLink`
and `linkOfAnotherTableDoesNotReplaceAMissingOne` cover the start.
