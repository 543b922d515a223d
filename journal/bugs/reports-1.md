# reports-1: No server replaced its stores after a replacement or removal

**Found by.** A second model, testing on real processes.

**How it showed.** Exit 1 at every start.

**Cause.** That of [operator-3](operator-3.md).

**Fix.** The same.

**Tests.** `GroupSizeFileTest`.
