# core-4: A reshard with many copies never ended on a slow network

**Found by** a model that tested the core. Its report was lost, so this is the starvation that another model found for its one-line summary.

**How it showed.** In the simulator, with 250 ms each way and 500 writes a second, 34 of a reshard's 39 copies caught up. The other five waited for "older copies" until the run ended after 60 s.
Four runs on real processes, on links of 4 to 20 Mbit/s that could not be given a delay, kept committing moves. Only one of them was a reshard.

**Cause.** A donor's window always went to its oldest copies. A reshard's copy that has caught up does not end, and sends each 50 ms of changes, so enough of them fill the window for ever. Waiting in that queue counts as progress.

**Fix.** Copies that have caught up have their own queue, in order of arrival, which alternates with the others. Putting them last was rejected: their backlog would grow, and lengthen the freeze.

**Cost.** A copy that scans or catches up can take up to half of the turns from those that have caught up.

**Test.** `SlowNetworkTest.reshardOfManyCopiesCommitsUnderWrites`.
