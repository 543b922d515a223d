# coordinator-6: The balancer's kept copies blocked a drain

**Found by** a model that tested the coordinator.

**How it showed.** A stop kept 256 copies between two shards, and the daily window had closed by the start. A drain onto those shards opened no move, and named no reason.

**Cause.** The limit of 256 moves for each shard also counted copies without a move. Only their owner resumes them, and the balancer was outside its window.
The copies of a paused drain, and the moves that shed or make room, met the same limit.

**Fix.** The limit counts proposed and unclosed moves. A kept copy counts again from the proposal that resumes it. Dropping the copies instead would discard their progress.

**Cost.** A shard's directive can list the kept copies of paused work beside its 256 moves. They expire after an hour.

**Test.** `KeptCopiesTest.drainRunsBesideTheBalancersKeptCopiesOutsideTheDailyWindows`.
