# space-2: a rebuild that does not fit is fetched again and again

**Found by.** A model that audited 0.5.0, by reading. A simulation shows it: a follower with a disk of 4 MiB fetched 16 MiB more while its shard took 6 MiB of writes. It was not run on real processes.

**Cause.** A source drops a stalled snapshot after a budget of writes, because the snapshot keeps overwritten rows. The receiver takes the next offer, deletes what it had, and fills its disk again.
That costs paced bandwidth, and no row. The coordinator moves the replica if another server has space.

**Fix.** When a file is refused for lack of space, `RebuildSpaceCheck` records its compression ratio and the free space. The receiver still takes each later offer, so its log goes on, but it fetches only if the
offered rows at that ratio fit into the space that has become free since. In case the estimate is wrong, it tries anyway after 10 minutes, and then at doubling intervals up to 6 hours. A restart forgets the record.

| Other option, by reasoning | Why not |
|---|---|
| Refuse offers that are larger than what fit | An offer is also how a replica behind the log begins to accept entries again. Two such followers would leave the shard without a quorum for the deletions and moves that free their disks. |
| Keep the stalled snapshot | The source's disk fills with overwritten rows, and the log grows for the receiver. |
| The offer carries the source's size on disk | That size includes old versions, so it could delay a first attempt that fits. The receiver's own record delays nothing until a file has really been refused, and needs no new field. |

The first version took all the space that was free at the refusal as unusable. Seed 2014, with a brief shortage on an empty disk, then kept a coordinator's rebuild waiting for 10 minutes. At most the margin of 2.5 reserves counts now.

**Test.** `FullDiskTest.snapshotThatDoesNotFitIsNotFetchedAgain`, which also checks that the rebuild ends once the disk has grown.
