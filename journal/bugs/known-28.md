# known-28: after a cold start, one cut link keeps the whole cluster down

**Open.**

**Found by** a model that checked the project's known limits on real processes.

**How it shows.** The link between two coordinators, or two servers of a shard, drops all packets, and the cluster goes on serving. After all nodes have restarted on their own disks, every row is `UNAVAILABLE` and `stop` exits 75. `status` says to start two nodes that run, and names no link.

**Cause.** A replica recovers only with the answers of both peers (`RecoveryRules`), and recovery messages are not relayed. Only the third replica recovers, which is no quorum. Without a coordinators' leader no server is verified, so every shard is blocked.

**Proposed fix,** not tried. After a second without an answer, send the request and its reply through another voter. The end points and the incarnation stay the same, so the safety argument does too. The forwarded message needs a cluster version.

**Test.** `RestartOutageTest.coldStartToleratesOneCutLink`, expected to fail for both kinds of link.

**Way out.** Repair the link. All rows returned within 3 s.
