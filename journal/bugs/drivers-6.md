# drivers-6: unfinished TLS handshakes on the peer port ended a node

**Found by** a model testing the listeners. About 12,000 connections without a certificate each sent 16,387 bytes. A node with the default heap exited for lack of direct memory.

**Cause.** After one full read the read buffer grows to 256 KiB, and the TLS handler kept all of it for the 3 bytes of an incomplete record. Only descriptors limited the connections before their hello.

**Fix.** Until the handshake ends, the TLS handler gets copies of at most 16 KiB. A node has at most one connection before its hello for each 256 KiB of heap, and closes the oldest.
Once the RESP port used the [JDK's engine](clients-6.md), 9,000 such connections to it ended a server with a heap of 256 MiB too, which they had not before. It now has the same limit before `AUTH`.

**Cost.** One copy of each handshake's bytes. Authenticated connections were left to [wire-6](wire-6.md).

**Test.** `HandshakeMemoryTest` and `RespConnectionTest.newerConnectionsDisplaceOnlyOneThatHasNotAuthenticated`.
