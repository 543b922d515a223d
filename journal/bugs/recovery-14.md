# recovery-14: `recover --trust-disks` misses servers that the caller's cluster file lacks

**Open.**

**Found by** a model testing the operator's tools.

**How it shows.** Two servers are replaced, and only their hosts get the new cluster file. After a power cut the third server does not boot. With the earlier file, `status` has no section `Waiting for recovery`, and `recover --trust-disks` exits 3: "No reachable node waits for a peer". Both new servers wait, and every row stays unavailable.

**Cause.** `RecoverCommand` asks only the nodes of the file. `status` evidently does the same.

**Proposed fix,** not tried. Add the nodes of the topology, which any node returns without a quorum.

**Test.** `OutdatedClusterFileTest`, expected to fail. It covers `recover`, and not `status`.

**Way out.** Use a cluster file that lists every server. The test checks that.
