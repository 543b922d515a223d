# shed-1: Pinned chunks kept full servers from shedding

**Found by** a model that read `ChunkRepair`. Another showed it against fake shards.

**How it showed.** Rules pinned 20 of a shard's 40 chunks, and its servers were 94% full. They shed nothing, although the other 20 could move. With all 40 pinned, the full servers of another shard shed nothing either.

**Cause.** A tick makes 16 attempts for all servers, and each pinned shard or rule takes one. Every tick began again with the first server's first chunk. The delay after a search without a result applied only if that search had ended.

**Fix.** A search that uses up a tick's attempts without a move keeps its cursors, and a later tick resumes it, after the other servers. The cursors are in the leader's memory, so nothing is gated.
Not counting failed attempts was rejected, because each can cost a scan of the shards, for which a stop would wait.

**Test.** `PinnedChunksTest`, both of whose cases fail without the fix.

**Cost.** A server with many pinned chunks passes over them again after each tick that opens a move, at 16 in 50 ms.
