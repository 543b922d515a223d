# field-10: `node add --hosts-file` exited 0 and added nothing on a host whose server was removed

**Found by** a model following the manual.

**Cause.** A removed node stays in the cluster file until the next membership command drops it. This path did not, and took the entry for the host's server.

**Fix.** It drops the nodes that have left, as `node add NAME` does, and refuses a host whose server is still leaving.

**Test.** `MembershipCommandsTest.hostsFileAddsAServerOnAHostWhoseServerHasLeft`.
