# lineage-1: an incomplete range served stale staged rows, and the import kept them

**Found by** a model that tested the fix of [known-12](known-12.md).

**How it showed.** A recipient started on a disk from between a copy's scan and its freeze. The rows had been overwritten since. All 92 rows of the incomplete range read with their old values,
the import of a newer backup skipped them, and they stayed stale after `repair accept-loss`.

**Cause.** The correction committed a copy that was not prepared, to keep as many rows as possible. But an incomplete range takes every existing row as right.

**Fix.** From cluster version 9 the correction commits only prepared copies. It saves the rows of the others as `saved-rows/staged-*`, and takes their chunks as empty.
The operator imports the newer source first. `import --overwrite` was no remedy, because it would undo the writes that the range has acknowledged since.

**Test.** `UnpreparedCopyTest`.

**Cost.** Those rows are refused until an import, and the shard serves only once they are saved. At cluster version 8 the copy is committed as in 0.7.0, whose replicas apply the same entry.
Any node may return to 0.7.0 and lead until the upgrade is finalized, so no later build can prevent that.
