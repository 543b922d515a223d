# connectors-8: After a change of addresses, `credentials reload` and Prometheus reach no node

**Open.** The README lists it under recovery-6.

**Found by** a model testing the clients. After a change of all ports in the cluster file and a restart, `credentials reload` exited 75 with "0 of 4 nodes have reloaded". `user remove` warned of every node, and `/metrics/targets` listed only the former addresses.

**Cause.** That of [recovery-6](recovery-6.md). `NodeCalls` and the handler of `/metrics/targets` use the topology's addresses.

**Proposed fix.** That of recovery-6. A fix inside `can-restart` alone would not cover these commands.

**Test.** Only that of recovery-6, which shows the stale topology through `can-restart`.
