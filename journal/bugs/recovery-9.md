# recovery-9, known-16: the start exited 0 for volumes that the restore refused

**Found by** a model testing recoveries. known-16 was a limit in the manual.

**How it showed.** One server rebooted during `stop --volume-snapshots`, and a second got a new disk in the window. The start exited 0, but only one server's snapshot had a marker, and `restore --volumes` exited 3.

**Cause.** Only a node with a marker reported. The leader took a node's silence for an unchanged marker, and a new leader counted every node that the log called marked.

**Fix.** Before the leader logs a start, a majority of every group must have answered a request that was sent after the start arrived. Otherwise it first logs the problem. A silent node does not count: its disk may have been replaced
while it was down. The leader also asks once a second, so that a later stop does not join a window that is already useless. The request is the survey of `restore --volumes`, which nodes of 0.7.0 answer too.

Sending the notice again would be wrong. The emptied node would write a new marker, which its snapshot may lack.

**known-16.** A node looked for rebuilds every 100 ms. It now compares a count of its rebuilds, also before it answers that request.

**Tests.** `VolumeOutcomeTest` (a new disk that runs, one that does not, a restart, and the next night), and `MarkerRebuildTest`.

**Cost.** A start of such a stop takes one more round trip and tick, and up to 5 s beside a silent node that a group needs. It then exits 3, even if that node's snapshot is good. One more message a second for each node in a window.
