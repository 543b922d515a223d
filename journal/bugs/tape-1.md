# tape-1: a server of single replicas could not replace its copy

**Found by** a model attacking the fix of [clone-1](clone-1.md). A stopped server's copy ran on other ports. The original then started, but never opened a port, and the copy went on acknowledging writes, which were lost with it.

**Cause.** The server listened only after a peer had accepted it, and a peer that is connected to a copy accepts only the process that answers at the listed address.

**Fix.** It listens for nodes at once. Only clients wait for the admission: the handshake of a Java client is deferred, and the HTTP and RESP ports open later, as before.
Closing a client's connection would have been simpler, but it sends its first requests with its hello, and could not tell that they had not run.

**Cost.** A Java client waits for such a server during its admission, where its connection was refused before.

**Tests.** `DuplicateNodeTest.listedProcessThatAwaitsItsAdmissionReplacesACopy` and `clientWaitsForTheAdmission`.
