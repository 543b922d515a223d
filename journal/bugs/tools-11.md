# tools-11: A dead server could not be replaced at its address

**Found by** a model that tested the operator's tools. Its report was lost; another model reproduced it on real processes.

**How it showed.** `node replace server-3 server-4` with the old ports exited 2: "address 127.0.0.1:65129 of server-4 is already used by server-3".

**Cause.** The coordinator lets a node take a leaving node's address, but the cluster file kept the leaving node and refused the duplicate.

**Fix.** The file marks the old node first, and drops a leaving node whose address the new one takes. Keeping both was rejected: `local up` would start two processes on one port.

**Cost.** None. The new node still needs another name.

**Test.** `ClusterFileTest.nodeMayTakeTheAddressOfALeavingNodeOnly`.
