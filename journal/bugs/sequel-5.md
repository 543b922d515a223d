# sequel-5: Neither `backup prune` nor the schedule could prune a completely full repository

- **Found by** a model testing the fix of [procedures-10](procedures-10.md), on a tmpfs without a free block.
- **How it showed.** `backup schedule --keep 1` and `backup prune --keep 1` exited 1 with "No space left on device".
- **Cause.** Each command and job first writes a marker, whose 36 bytes needed a block. Nobody reads those bytes.
- **Fix.** In a directory, the marker is an empty file. Readers only test that it exists.
- **Rejected.** A reserve file that is deleted on failure: a concurrent backup can take its space.
- **Tests.** `JobMarkersTest`.
- **What remains.** The marker still needs an inode and a directory entry, and in S3 an object. Where even those are refused, `backup prune --local` frees space.
