# datapath-3: a replayed Lettuce transaction above 128 KiB overwrote a later write

**Found by** a model that tested the fix of [resp-9](resp-9.md).

**How it showed.** After a router's crash, Lettuce sent `SET`, a `SET` of 200 kB and `EXEC` on a new connection. Both writes ran as plain ones. With 50 kB the transaction was aborted.

**Cause.** `ReplayCheck` stopped reading at 128 KiB, and took input that it had cut off itself for input without an `EXEC`.

**Fix.** It reads as far as a transaction can reach, and reserves each further 128 KiB. While large input arrives, it repeats its wait of 50 ms, for up to 1 s. Time without memory does not count.
If the wait for memory times out, the write fails as `OVERLOADED`, and the next one is checked again.

| Option | Why not |
|---|---|
| Refuse the first write when the input is cut off | The following writes of the rest would run, and so would need refusing too. Every bulk load from Lettuce would begin with errors. |
| Wait for as long as input arrives | A steady stream of plain writes would wait until it has sent 4 MiB. |

**Cost.** A Lettuce connection that begins with a stream of plain writes above 160 kB/s starts after 4 MiB or 1 s, instead of 50 ms.

**What remains.** A rest that takes more than 1 s to arrive is the late `EXEC` of resp-9.

**Tests.** `InterruptedTransactionTest.largeRestHasNoEffect` and `largeRestHasNoEffectWhileMemoryIsShort`. `largePlainPipelineOfLettuceStartsBeforeItsEnd` checks both limits of the wait.
