# connectors-8: After a change of addresses, `credentials reload` and Prometheus reached no node

**Found by** a model testing the clients. After a change of all ports in the cluster file and a restart, `credentials reload` exited 75 with "0 of 4 nodes have reloaded". `user remove` warned of every node, and `/metrics/targets` listed only the former addresses.

**Cause and fix.** Those of [recovery-6](recovery-6.md). `ClusterNodes` and the handler of `/metrics/targets` use the topology's addresses, which now follow the cluster file.

**Test.** `ChangedAddressTest.everyNodeLearnsTheNewAddressesAndLaterTheOriginalOnes`.
