# sector-2: a start could not rewrite an unreadable torn page in which the segment ended

**Found by.** A model testing the fix of [torn-1](torn-1.md), with ext4 and XFS on a block device whose torn page fails until it is written.

**How it showed.** After a large commit in a new segment, every start logged that it restored the page, and exited 1 with a failed read of it. A shard of one replica never started again.

**Cause.** The rewrite ended at the end of the file, so it covered only part of the page, and the kernel read the block first. The fix's test had extended the file, but a power failure also loses the interrupted commit's new size.

**Fix.** That of [sector-1](sector-1.md): after a failed read, the start overwrites the whole page with direct I/O. The script then passed on ext4 and XFS.

**Test.** It shares that of sector-1. Only the script ran against a real kernel's read before a partial write.
