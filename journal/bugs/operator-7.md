# operator-7: The manual's salvage procedure brought deleted rows back

**Found by** a model that audited the manual, and shown on real processes by another.

**How it showed.** After "restore the last backup, and `import --overwrite` the file", 526 deleted rows were back, and the other shard's rows had old values.

**Cause.** The procedure. A file of rows cannot delete, and the manual salvaged one shard only.

**Fix.** The manual now salvages every shard into an empty cluster, and takes only the lost ranges from the backup.

That step had a bug of its own. `salvage` printed a range with an inclusive end, but `export --range` excludes its end. By reading, a row at the last lost position
was in neither file, and a range of one position was refused. The damage in `DamagedFileTest` does not hit that case. Ranges now have the syntax of `export`.

Rejected: ranges in the file, within which `import --overwrite` would delete. That makes a command destructive that has never deleted, also on a live cluster, and
the other shards would still need salvaging. So the old steps still give the old result.

**Cost.** The recovery reads and imports every shard, which is slower than a restore.

**Tests.** `SalvageRecoveryTest` imports all files into an empty cluster. `DamagedFileTest` exports the lost range from a backup, and requires every row.
`SalvageCommandTest` covers the ends of ranges.
