# recovery-14: `recover --trust-disks` missed servers that the caller's cluster file lacks

**Found by** a model testing the operator's tools.

**How it showed.** Two servers are replaced, and only their hosts get the new cluster file. After a power cut the third server does not boot. With the earlier file, `recover --trust-disks` exited 3: "No reachable node waits for a peer". Both new servers waited, and every row stayed unavailable.

**Cause.** `RecoverCommand` asked only the nodes of the file.

**Fix.** It also asks those of the topology, which a coordinator returns without a quorum (`ClusterNodes`). `--node` accepts their names too.

**Test.** `OutdatedClusterFileTest`.

**Cost.** If no coordinator of the file returns a topology, the command takes 5 s longer, and asks only the file's nodes as before.

**Wrong guess.** That `status` has the same fault. Its section `Waiting for recovery` comes from the leader, whatever the file. The tester's script printed only the first 14 lines.
