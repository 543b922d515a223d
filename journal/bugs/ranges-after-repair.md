# `recover --lost-nodes` omits the lost ranges of a repaired shard

**Found by** new seeds of `LostNodesSeedsTest`: 51,000,032, 51,000,078 and 51,000,170, of 300 at 5dc4dde1.

**How it showed.** A shard had lost the rows of chunks that had just moved to it. It recorded those ranges, and `status` warned of them. But the command finished
without a problem and listed no range, so an operator who relied on it would import nothing.

**Cause.** Each round considered only the groups that still had a lost member. The repair begins as soon as a shard has a leader, and removes those members. So a request that was
repeated after an interruption no longer saw the shard. By reading, neither did a single request that waited for other shards meanwhile, and it did not wait for that shard's correction of ownership.

**Fix.** The ranges and the wait for corrections cover all shards. If a shard has no leader at that moment, the ranges of all its replicas count. Orders and verdicts still concern only the groups with a lost member.

**Test.** `LostMovesTest.requestAfterTheRepairStillListsTheIncompleteRanges`. The three seeds pass with the fix alone.

**What stays.** The verdicts on lost log entries exist only until a group has gone on, so a repeated request does not print them again. The audit log names the groups that were at risk.
