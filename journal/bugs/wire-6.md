# wire-6: authenticated TLS connections exhausted a small heap

**Found by** a model following a lead from [drivers-6](drivers-6.md). With a heap of 256 MiB, a server exited for lack of direct memory at 8,040 RESP connections, each inside a TLS record.

**Cause.** Such a connection holds 33 KB of direct memory that no account counts, and the limit of 10,000 connections did not depend on the heap.

**Fix.** With TLS, a router accepts one connection for each 128 KiB of heap, so these buffers take about a quarter of the direct memory. Counting them in the budget was rejected: idle connections would make working ones wait.

**Cost.** Fewer than 10,000 connections with a heap below 1,250 MiB. The HTTP port needs no such rule, because it has at most 1,024.

**Test.** `RespConnectionTest.smallHeapLimitsTheAuthenticatedConnections`.
