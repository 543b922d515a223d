# aging-2: a completely full server never deletes the replicas that were rebuilt elsewhere

**Open.**

**Found by** a model testing long-lived clusters.

**How it shows.** Another file takes the last free bytes of a server's disk, and its replicas are rebuilt on other servers. 90 s later it still had over 60 MiB of rows and no free byte. `status` said "all up", and did not name the server.

**Cause.** `ServerNode` applies a topology that changes its replicas only after a flush has saved it, and that flush needs the space that the deletion would free.

**Proposed fix,** not tried. Keep a reserve file that such a flush may consume, or delete the table files of removed replicas before saving the topology. Let `status` name a full server without replicas.

**Test.** `RepairSpaceTest.completelyFullServerDeletesTheReplicaThatWasRebuiltElsewhere`, expected to fail. A simulated process ends if its log has no byte left, so the test leaves 1 KiB, and holds the flushes until as much again is free. A fix by a reserve file must add that file to `FakeDisk`.

**Way out.** Free some space on that disk. 8 MiB were enough.
