# known-58: tests that had failed under load

**Found by** CI and by models running tests on a busy machine. Each failed once or twice, without a known cause.

## `MovedTablesTest.manySmallCopiesEndInAboutAsManyFilesAsTheirBytesFill`

**Cause.** The test was wrong. The store merges small files once they exceed 3 times the ideal count, and then down to 1.5 times. In this test it begins after 1.2 s without an ingestion.
If the test stalled that long near its last copy, the merge ran early. The few later files were below the threshold and stayed, and the test waited for the ratio of 1.5.
A pause of 3 s after copy 151 of 160 reproduced the timeout, with 6 merged files and 9 small ones.

**Fix.** The test ingests while moves seem to run, and then reopens the store. Its bound and its rows are the same. With that pause it passed 12 of 12 runs.
The other timeout of that class was a [fault of `UnlinkPacer`](../decisions/check-0.7-exports.md).

## The black box's `SET` of 1 MiB

**Cause.** The probe of the size limit required `OK` within the router's 1.8 s, from the first write of cold nodes with TLS. On a machine whose load rose to 290, that reply took 1.2 to 3.5 s in six runs, in which the nodes used 1.2 to 1.9 s of processor time.
A timeout neither accepts nor refuses the value.

**Wrong guess.** That the stage's `-XX:TieredStopAtLevel=1` makes TLS slow. The first `SET` took 1.5 to 3.5 s with it, and 1.2 to 2.1 s without, at the same processor time.

**Fix.** The probe repeats a `SET` that ends `UNAVAILABLE` or `UNKNOWN`, and judges the first definite reply. With two servers paused for 2.5 s, it failed before and passes now.
It no longer checks that the first attempt is fast. A router that can never write 1 MiB still fails it.

## `VolumeMarkerTest.nodeThatMissedTheRestoreJoinsAtAColdStart`

It is deterministic, and had failed with [a change of the commit index](../decisions/packets-per-write.md) that was then reverted.

**Cause.** The change moved a known window, [known-35](known-35.md). A restored node deletes its marker before its group has revoked the node that missed the restore. After a power cut in between, it waits for that node, which stays parked until a coordinator is verified. Repeating `restore --volumes` ends the wait.

| Power cut after the command's reply, tried from 0 to 3,000 ms | The cluster waits at |
|---|---|
| A coordinator missed the restore | 60 to 1,500 ms |
| A server missed it | 300 to 2,000 ms |
| A coordinator missed it, with the reverted change | 0 to 1,500 ms, because the markers were deleted by the time of the reply |

The test's case of 0 ms therefore has a margin of about 50 ms of simulated time. The test and the window are unchanged.

## `CheckpointsTest`

**No cause was found,** as in [the earlier 3,400 runs](../decisions/suspicions-store.md#checkpointstest). By reading, `checkpointKeepsOnlyItsRangeThroughRestartsUntilItIsClosed` waits for less than 100,000 bytes,
and a remainder of about 300,000 would not be worth a compaction. No such remainder appeared in 150 runs on a busy machine. The test is unchanged.
