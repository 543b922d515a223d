# known-28: after a cold start, one cut link kept the whole cluster down

**Found by** a model that checked the project's known limits on real processes.

**How it showed.** The link between two coordinators, or two servers of a shard, drops all packets, and the cluster goes on serving. After all nodes had restarted on their own disks, every row was `UNAVAILABLE` and `stop` exited 75.

**Cause.** A replica recovers only with the answers of both peers (`RecoveryRules`), and recovery messages were not relayed. Only the third replica recovered, which is no quorum. Without a coordinators' leader no server is verified, so every shard was blocked.

**Fix.** While a peer is not linked, `RecoveryRelay` also sends each request and reply through the other voters. The end points and the content stay the same. `recovery.pml` lets any peer answer at any time, so it covers a relayed answer as it is.

What the model lacks is the admission of a peer, which rests on the direct connection's handshake. A relay therefore names its source's history and join id, and the destination repeats those checks: a lost node, a node of a discarded history,
a discarded coordinator and a group that has begun no history get no further than directly. A relay is no heartbeat, because a leader that seemed alive would never be replaced.

**First attempt.** The relay was a field of `RaftMessage`. Release 0.7.0 would have taken it for a message of the forwarder, so it needed cluster version 9. An empty coordinator knows no cluster version, sent no relay, and the group waited as before.
As a list of its own in the batch, an old node ignores it, and it needs no version.

**Test.** `RestartOutageTest.coldStartToleratesOneCutLink`. `CutLinkRestartTest` cuts each of the 15 links in either direction and both, and adds clean shutdowns and an old or empty disk. `RecoveryRelayTest` has a refused source and random faults; 400 seeds passed once.

**Cost.** A replica that waits for a dead peer sends one more message for each retry, which the forwarder drops. Requests to commit witnesses are not relayed, so a dead replica and a cut link to a witness still make a restart wait.
