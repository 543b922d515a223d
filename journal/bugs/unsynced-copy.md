# A node served from a copy that was only in the page cache

**Found by** a model that recorded clients under power cuts. It had put a data directory back with `cp -a`, and started the node. The next power cut emptied `identity.properties`, and the node refused to start.

**Cause.** A node synced what it wrote, and assumed that what it found was durable. By reading, a power cut soon after a restore of all directories could lose table files or log segments on every replica, below writes that were acknowledged since.

**Fix.** Opening the directory syncs its own files, those of `log/` and `state/`, and the three directories.

**Rejected.** One `syncfs` also waits for every other writer of the file system. A step in the manual would be forgotten.

**Cost.** One `fsync` of each file at a start, which writes nothing after an ordinary shutdown or crash.

**Test.** `DataDirectoryTest.openingSyncsEveryFileThatAnOperatorMayHaveCopied` checks the calls. No power cut was repeated.
