# sector-1: an unreadable torn page still stopped the node on a real kernel

**Found by.** A model testing the fix of [torn-1](torn-1.md), with ext4 and XFS on a block device whose torn page fails until it is written.

**How it showed.** In 5 of 7 positions every start exited 1, with a failed read before the marker's page. No answer was wrong.

**Cause.** The page cache reads large folios, and one bad block fails all of a folio. The fix's test failed only the reads that covered the bad byte.

A second cause, [sector-2](sector-2.md): if the file ended inside that page, its rewrite was partial, and so needed a read too.

**Fix.** After a failed read, the start reads the intact pages with direct I/O, overwrites the copied page the same way, and cuts off the later ones at a page boundary. An ordinary start is unchanged.

**On real processes.** The scripts of both then passed on ext4 and XFS.

**Limit.** The reader of `damaged/` still uses the page cache, so it can lose the intact pages of such a folio.

**Test.** `StoreReplacementTest.unreadablePageOfAnInterruptedCommitLosesNoRow`, whose disk now fails every buffered read of the file.
