# console-3: a snapshot file's time followed its cut

- **Found by** a model testing the operator's tools of 0.6.1. Three of four sets lacked 8 to 11 writes that were acknowledged up to 21 ms before the time that `verify` reported.
- **Cause.** The header took its time from the status read after the cut.
- **Fix.** It takes that of the read before the cut, as `backup --output` does.
- **Cost.** None.
- **Test.** `SnapshotStreamTest.timeOfTheHeaderPrecedesTheCut`.
