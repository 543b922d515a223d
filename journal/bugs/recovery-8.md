# recovery-8: a new server got the id of a lost one

**Found by** a model testing recoveries.

**How it showed.** A founder with the highest id was declared lost and removed. After `recover --coordinators` on empty disks, `node add` gave its id to a new server, which every node then refused.

**Cause.** The recovery derived the last node id from the present nodes and the join ids. A founder has no join id.

**Fix.** It also counts `lost_nodes`. The leader computes that number, so it needs no cluster version.

**Not fixed.** The id of a founder that was removed, but never declared lost, can still be given out again. No node refuses that id.

**Tests.** `LastNodeIdTest`.

**Cost.** None.
