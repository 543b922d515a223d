# The first start after 0.6.2 waited for space that it could have freed

A model that tested [the log with slots](../decisions/one-flush.md) found this on real processes, before any release.

A server of 0.6.2 was killed with 6.5 MB in its newest segment, and another file then left 1 MiB of its disk free. The start of 0.7.0 failed to copy that segment, and waited for space.
Its log directory held 25 MB of `.free` files. No row was lost, and the server started once the other file was deleted.

## Cause

The [startup reserve](sector-4.md) covers a manifest and 2 MiB, but the copy takes up to 32 MiB. `SegmentWriter` deletes the free files when a write fails, but it is created after the recovery.

## Fix

The recovery deletes the free files before it copies. That happens once, and costs the allocation of up to three segments later. With one free file, the same procedure then started with 1 MiB free.

`SegmentedLogStoreTest.conversionDeletesTheFreeFilesBeforeItWritesAndKeepsTheEntriesIfItFails` fails without the fix.

## What remains

A node without a free file still waits until the copy fits. Its warning named only the reserve's size, and now also names a bound on the copy (`StartupReserveTest`). It still restarts each time that the reserve's size is free, because the copy can be much smaller than that bound. Avoiding the copy would need the former write path, or a rewrite of the old segment's last page.
