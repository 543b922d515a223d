# late-2: a bulk loader beside a shard without a quorum undid later writes

**Found by** the model that found [late-1](late-1.md). One client pipelined 40 MB, closed after 2.5 s, and wrote the healthy shard's keys through another router. In each round 3 to 32 of those writes were undone.

**Cause.** That of late-1, reached by a pipeline beyond the 16 MiB that the router reads ahead.

**Fix, cost and tests.** Those of late-1. The script then lost 0 of 14,400 writes, with values of 1 and 5 kB.
