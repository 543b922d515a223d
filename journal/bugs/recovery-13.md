# recovery-13: a sole coordinator waits for an added one that has never run

**Open.**

**Found by** a model testing the operator's tools.

**How it shows.** A cluster with one coordinator runs `node add --role coordinator`, and restarts before the new node's first start. The group "waits for its peers", every row is unavailable, and `node remove` of the new node exits 75.

**Cause.** By the design's description, and not traced to a line: a sole coordinator asks the servers which coordinators they know, and counts all of those as voters. The topology lists a coordinator from `node add` on.

**Proposed fix,** not tried. Publish in the topology when an added coordinator has first caught up, before its promotion, and count only those.

**Test.** `RestartOutageTest.soleCoordinatorDoesNotAwaitAnAddedOneThatHasNeverRun`, expected to fail.

**Way out.** Start the added node, or run `recover --trust-disks`. The test checks the latter.
