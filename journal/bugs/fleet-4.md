# fleet-4: a paused rebuild logged "cannot ingest the received files" as a warning

**Found by** a model that ran 400 servers with replica moves and a stop every 0.31 s. The warning came 8 times, with `NoSuchFileException`.

**Cause.** A paused or abandoned rebuild deletes its files at once, also those whose ingestion is queued. The store took the missing file for a fault. If the file went before its key range was read, the warning was "cannot read the received file".

**Effect.** None on rows. The store links all files of a call before RocksDB sees any, so the call adds no row and reports its failure, and `IncomingSnapshot` counts a table only after a success.
But the links of the call's earlier files stayed, and held their space until the next ingestion or start.

**Fix.** The store logs a file that no longer exists at the level `INFO`, and deletes those links. Every other failure is still a warning.

**Rejected.** To delete the file only when its ingestion has ended. A resumed transfer may fetch the same table id again, and the late deletion would remove the new file.

**Test.** `CancelledIngestionTest` deletes a file between the reading of its range and its link. Without the fix it logs the same warning, and fails on the remaining link. No test asserts the log level.

**Cost.** A received file that something else deletes is no longer a warning either. Its ingestion fails as before.
