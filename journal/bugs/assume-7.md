# assume-7: on a file system with blocks above 512 KiB, the first move crashed servers

**Found by** a model that checked the product's assumptions, with a library that reports the block sizes of ZFS and CephFS. No real one was tried.

**How it showed.** Servers exited with `IndexOutOfBoundsException` in `DiskTable`.

**Cause.** The JDK aligns direct I/O to the file system's block, and `BulkIo` has buffers of 512 KiB. A second mistake of that kind showed in the new test: with blocks of exactly 512 KiB, a piece that spanned two blocks could not be read back from the disk.

**Fix.** `BulkIo` opens every file that it reads or writes, and uses direct I/O only if the block divides its buffer. A piece is read in as many steps as its alignment needs.

| Other option | Why not |
|---|---|
| Buffers of the block's size | 64 pooled buffers and one for each thread, each allocated twice as large for its alignment: over 512 MiB with blocks of 4 MiB. Every small read would fetch a whole block. |
| Refuse such a directory | ZFS with large records is a plausible disk. |

**Test.** `LargeBlockTest`, with blocks from 128 KiB to 4 MiB. Four of its five cases fail without the fix.

**Cost.** On such a file system, table files pass through the page cache, and the check after their arrival reads from it. Elsewhere none.
