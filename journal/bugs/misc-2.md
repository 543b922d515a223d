# misc-2: A throttled drain of small chunks left an open file for each

**Found by** a model that tested the documented limits. Draining 1,500 chunks of 50 kB under `--server-rate` made 867 table files and 991 descriptors. The question was whether 4,500 chunks can exhaust them.

**Verdict.** They cannot, and the product is unchanged. Another model drained 4,500 such chunks with the lowest descriptor limit that a node accepts, 1,024:

| Moment | Table files | Descriptors |
|---|---|---|
| Before | 5 | 132 |
| End of the drain, and while all 45,000 rows were read back | 3,947 | at most 291 |
| 80 s after the drain | 16 | 137 |

The store keeps at most a quarter of the limit open, and `SmallFileMerger` begins a minute after the last move.

**Wrong guess.** The case that was expected to fail required fewer descriptors within 30 s of the drain, which is before that documented minute. It is replaced by a test of the bound.

**Test.** `MovedTablesTest.smallCopiesKeepFewFilesOpenBeforeTheyAreMerged`, and `manySmallCopiesEndInAboutAsManyFilesAsTheirBytesFill` for the merge.
