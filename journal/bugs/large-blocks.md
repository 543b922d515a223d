# The repair of a torn log page failed on a file system with blocks above 4 KiB

**Found by** a model comparing `LogRecovery` with the JDK's documents. After an unreadable page, the start reads the intact pages and rewrites the last one with direct I/O, aligned to 4 KiB.
The JDK requires the file system's block size, which is larger on ZFS and can be on XFS. It refused the I/O, the start took that for damage, and the node replaced all its stores.

**Fix.** Both operations are aligned to the file system's block, and a direct read is no longer cut into pieces of 256 KiB.

**Limit.** The sync marker copies 4 KiB. If a power failure makes a larger block unreadable as a whole, the records before the copied page are lost on that disk. The start reports that as corruption, and the node rebuilds from its peers.

**Test.** `StoreReplacementTest.unreadablePageOfAnInterruptedCommitLosesNoRow`, in which a preloaded library reports blocks of 16 KiB. Its first version passed without the fix: the library changed only `statvfs`, and a channel takes its alignment from `fstatvfs`.
