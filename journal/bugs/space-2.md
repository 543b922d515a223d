# space-2: a rebuild that does not fit is fetched again and again

**Found by.** A model that audited 0.5.0, by reading. A simulation shows it: a follower with a disk of 4 MiB fetched 16 MiB more while its shard took 6 MiB of writes. It was not run on real processes.

**Cause.** A source drops a stalled snapshot after a budget of writes, because the snapshot keeps overwritten rows. The receiver takes the next offer, deletes what it had, and fills its disk again.
That costs paced bandwidth, and no row. The coordinator moves the replica if another server has space.

**Open.** These were considered by reasoning, and none was built.

| Option | Why not |
|---|---|
| Refuse offers that are larger than what fit | An offer is also how a replica behind the log begins to accept entries again. Two such followers would leave the shard without a quorum for the deletions and moves that free their disks. |
| Keep the stalled snapshot | The source's disk fills with overwritten rows, and the log grows for the receiver. |
| Take the offer, and fetch nothing while the estimate does not fit | The compression ratio is known only from fetched files, so a wrong estimate could block a rebuild that fits. With a periodic retry, it only lowers the rate. |

**Test.** `FullDiskTest.snapshotThatDoesNotFitIsNotFetchedAgain`, expected to fail.
