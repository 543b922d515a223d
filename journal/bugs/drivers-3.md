# drivers-3: unfinished HTTP requests ended a node with a small heap

**Found by** a model testing the listeners. 1,000 connections without a token each sent 8,000 headers and no blank line. Nodes with heaps of up to 512 MiB exited.

**Cause.** An evicted connection was no longer counted, but its decoder kept the headers until after the poll. The listener's limit was also 160 MiB whatever the heap.

**Fix.** The close itself frees the partial head and body, and the limit is at most the memory budget.

**Cost.** With a heap under 640 MiB, the largest response is smaller too.

**Test.** `HttpInputTest.heldInputStaysWithinTheBudgetOfASmallHeap` covers the limit. Only the script of its report covers the freeing.
