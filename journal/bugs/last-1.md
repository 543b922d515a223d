# last-1: one damaged manifest stops every later prune

**Found by** a model testing the fix of [vault-1](vault-1.md). After one flipped bit in the newest manifest, every nightly `prune` exited 3, and the repository kept growing.

**Cause.** Since that fix the next backup begins a history, so the damaged backup never ages out, and prune read its manifest to learn which files it needs.

**Fix.** An unreadable manifest of an earlier history counts as needing the files of every backup up to its own id.

**Cost.** Those files stay until `prune --delete` names it.

**Test.** `CatalogTest.damagedManifestOfAnEarlierHistoryKeepsAllOlderFilesAndBlocksNoPrune`.
