# version-1: a shard repeats its ownership check after each election of the coordinators

Open. It is new with the fix of [arrivals-5](arrivals-5.md), needs a shard on old disks, and only costs time.

**Found by** a model [checking that fix](../decisions/check-0.8-map-versions.md), by reading and then in the simulator. It was not tried on processes.

**How it shows.** A range moves to shard 1 and leaves it again. All its replicas and commit witnesses then start on disks from before both moves, and its check changes no chunk.
After each of 12 later elections of the coordinators, the shard logged its warning about old disks again, and began another check. The six that were timed ended 2 to 3 simulated ms after their first report.
The stops beside them were OK. Without old disks no check began.

**Cause.** Such a check leaves the map version below that of the arrival, so only the fence's `missed_arrival_version` prevents the next one.
A new leader builds its first list before `DirectiveSender.compareArrivals` has seen a report. That list has the value 0, and `ShardState.raiseFence` stores it.

**Remedy.** Move any chunk to the shard. No election began a check after that.

**Possible fix, not tried.** `raiseFence` could keep the higher of the two values.

**Test.** `ReturnedRangeTest.checkIsNotRepeatedAfterAnElectionOfTheCoordinators`, expected to fail.
