# stock-4: a Java client that was idle while all nodes were replaced never recovered

**Found by** a model testing the fix of [clients-3](clients-3.md). Every write was `UNAVAILABLE`, although the client's cluster file was current.

**Cause.** The client read that file once, and asked only the nodes that it knew for a topology.

**Fix.** After a fetch that brings no newer topology, it reads the file again, and also asks the nodes there whose ids are higher than all that it knows. That covers removed nodes which still answer, and an outdated file adds nothing.

**Cost.** The first requests can wait 6 s. While a shard is down, the client parses its file once a second, on another thread.

**Test.** `ShardfenceClientTest`.
