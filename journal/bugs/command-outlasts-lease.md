# An HTTP restore, export or import could outlast its lease

Other nodes give the final answer for the operation of a removed node after 90 s, because [its lease](removed-node-operation.md) has ended by then. In 0.6.2 a child process enforced that by exiting.
0.7.0 runs the command on a thread of the node, and only interrupted it. A command in a call that ignores interrupts, such as a read from a hung mount, could go on after that final answer, and write its file or begin its job.

A node now exits if such a command has not ended 15 s after its lease. Java has no other way to end a thread.

| Option | Why not |
|---|---|
| Check the lease before each effect of the command | Every command and library call would need it, and a missed one is silent. |
| A child process again | Each operation would start a JVM beside the node. |

**Cost.** A lease also ends when the coordinators have no quorum for 60 s. If the command hangs just then, its node exits, and loses what any crash loses: time.

**Test.** `BackupLeaseTest.nodeEndsIfACommandOutlastsItsLeaseAndTheExitTimeout`. No test ends a real process in this way.
