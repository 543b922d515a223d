# A node could size its store for the host's memory instead of its cgroup's limit

**Found by** a model comparing the code with the JDK's bug tracker. `StorageMemory` took the JDK's total memory, which is meant to be the cgroup's limit. JDK 17 can miss a limit of cgroup v2 in two ways:

- It reads the controllers from `/proc/cgroups`, where kernels from 6.12 on can omit `cpuset` and `memory` (JDK-8346874). With `cpuset` removed from that file in a mount namespace, OpenJDK 17.0.15 turned its container support off.
- It reads only the process's own group, and not a parent slice (JDK-8322420). This was only read.

The block cache would then grow to half of the host's memory, and the kernel would kill the node.

**Fix.** `ControlGroups` reads `memory.max` of the process's group and of each ancestor, and the lowest counts if it is below the JDK's figure. Requiring a patched JDK was rejected, because Debian 12's is not one.
The heap has a fixed limit, so it was not affected. The count of processors still comes from the JDK; too high a count costs a few threads.

**Test.** `ControlGroupsTest`, on copies of those files. No node was run under a real limit of cgroup v2.
