# custody-3: `restore DIR` called unconfirmed snapshot files verified

**Found by** a model testing the operator's tools.

**How it showed.** `restore DIR` printed "verified" and no warning for files that `verify DIR` rejected for their `.unconfirmed` marker.

**Cause.** Only `VerifyCommand` read the markers.

**Fix.** Both commands get the text and `unconfirmed_shards` from `BackupReports`. The restore warns instead of saying "verified", and goes on, as for a named unconfirmed backup of a repository: the files may be the only copy of some rows.

**Test.** `BackupRestoreTest.interruptedRestoreResumesIntoAnotherShapeAndNeverOverwrites`.

**Cost.** None.
