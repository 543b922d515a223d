# lineage-3: a repeated `recover --lost-nodes` still printed "loses nothing"

**Found by** a model that tested the fix of [known-17](known-17.md).

**How it showed.** The second run printed "Every group goes on without these nodes by itself, and loses nothing" on stderr, and then the recorded risk of the first run on stdout.

**Cause.** The plan is printed before the audit log is read. An empty plan shows only that no group needs a recovery now, and the test checked only stdout.

**Fix.** The text of an empty plan says just that, in the dry run too.

**Test.** `RecoverLostNodesTest` checks both streams.
