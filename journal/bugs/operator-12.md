# operator-12: a new server took the zone of a removed one with its name

**Found by** a model testing the operator's commands, on real processes.

**How it showed.** server-4 was added again on a host of zone a, and got zone c. Three shards then had their majority in zone a, without a warning.

**Cause.** The defaults were taken from the file before the removed node's entry was dropped.

**Fix.** That entry is dropped first, also in a dry run. [bugs/operator-13.md](operator-13.md) says how it is recognized.

**Tests.** `MembershipCommandsTest.removedNodeNeitherReturnsByAReplayNorPassesAnythingToItsSuccessor`.

**Rejected.** A coordinator that refuses a host in two zones. It would change the outcome of entries in existing logs when they are replayed.

**Cost.** Such a command needs `--host`, and for an unknown host `--zone`, as for any new node.
