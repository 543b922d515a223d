# known-33: a large HTTP import took more heap than its share

**Found by** a model that read the code, and estimated 500 MiB.

**How it showed.** A node gives the sort of an import 1/16 of its heap, 128 MiB by default. Sorting 1.8 GB of random rows within that limit on 32 cores had 204 MiB of live heap, sampled by full collections.

**Cause.** The limit counted only the rows. Each of 16 threads also held the file that it wrote, of up to 8 MiB, and in a merge of runs a cache of 8 MiB.

**Fix.** Each thread counts 12 MiB beside its rows, and needs a share of 32 MiB. The same sort now has 116 MiB.

**Test.** `RowSorterTest.heapLimitCoversTheFilesOfAllThreads` checks the accounting. It does not measure the heap.

**Cost.** An HTTP import sorts on 4 threads instead of 16. The command's default of 1 GiB keeps 16.

**What remains.** The estimate of the table size, which follows the sort, had 59 MiB in that run, and does not follow the limit.
