# A search for races in tests

After [two flaky tests](flaky-backup-tests.md), a model read the tests with processes, threads, sockets or clocks that were added or changed since 0.7.0, and repeated them in warm JVMs. It found one race, in an older test.

## `UserRolesTest.peerPortShowsNoUserTableInTopologiesOrDeltas`

**How it showed.** It failed once on an overloaded machine. With a delay of 2 s before its second query, the reply had no deltas.

**Cause.** The test was wrong. `RecentTopologies` keeps only as many bytes of deltas as the topology has. The deltas of the new user and of the new shard fit, but not a third, which activates that shard.
If the activation came before the query, the coordinator rightly sent the whole topology. The first guess, a change of leader, was wrong.

**Fix.** The test repeats its changes until a reply has deltas. Each attempt adds a shard, so the topology grows until all three deltas fit: with the delay, that took four attempts.
The assertions on the deltas are unchanged, and a whole topology in a reply is now checked for the user table too.

## What the search cannot show

Tests that start a cluster ran only 2 to 20 times each, mostly on an overloaded machine. `JavaWritesTest` ran 200 times, and most tests with sockets but without a cluster over 100 times.
A repetition within one cluster needs new command ids and keys, or it fails as a replay.

**Review.** A second model read this replacement, the new step-downs of `SlowBackupServerTest` and the fixes of upload-1 and upload-2. Both tests keep their assertions and add one. It did not run those fixes on processes.
