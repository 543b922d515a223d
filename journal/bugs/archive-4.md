# archive-4: a restore never finished if three consecutive servers lacked the mount

**Found by** a model testing the operator's data tools.

**Cause.** A slice was offered to three servers.

**Fix.** It is offered to all.

**Test.** `RepositoryRestoreTest`.

**Cost.** A load that fails everywhere ends only after every server has tried it.
