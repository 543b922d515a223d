# library-4: one null argument ended a shared Java client

**Found by** a model testing the Java client. After `scanKeys(null, 1)`, every operation of every thread was `UNAVAILABLE`.

**Cause.** The argument was first used on the event loop, where any exception counts as a broken invariant.

**Fix.** Each method checks the arguments that it passes to the loop, and throws in the calling thread. That costs nothing.

**Test.** `ShardfenceClientTest.invalidArgumentFailsInTheCallingThread`.
