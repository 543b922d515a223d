# A fault for the old disk's worst case

**Problem.** `SeedsTest` requires that 500 seeds catch each planted race. After unrelated fixes had shifted the seeds' random streams, none caught `old-disk-votes`. Only 7 of 1,500 seeds did,
so one commit in ten would fail that test. It also meant that the seeds hardly tested promise 9: an old disk loses an entry only if the third replica lacks it and the leader then goes.

**Options.** More seeds would relax the test, and leave the promise as thinly tested. A new `FaultKind` would change the faults of every seed.

**Choice.** Every eighth seed adds that sequence once, beside its other faults. The other seeds are unchanged. 25 of the first 500 seeds now catch the race.
