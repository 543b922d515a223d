# voters-1: a restart deleted uncompared rows from a disk with plenty of room

**Found by** a model [checking](../decisions/check-0.8-replicas.md) the fix of [known-9](known-9.md). It is a gap in that fix; 0.7.0 kept no such rows.

**How it showed.** A replaced server returned while a second voter was down, so it kept its rows in `discarded/` and got no verdict. It was then restarted, and the directory was gone, without a log line.
The disk was 41% full. With a much larger disk the rows stayed.

**Cause.** `ReplacedStores` deleted `discarded/` at every start, unless twice the sum of its files' lengths was free. That rule makes room for the rebuild after a replacement of the stores.
The rows of several shards also link the same table files, and each link counted: in one run 68 MiB counted as 927. The simulator's disk has no such rule, so the restart in known-9's test kept the rows.

**Fix.** Only a start that replaces the stores applies the rule. The running node still deletes `discarded/` when the disk's margin is used up. That also keeps the rows of [known-1](known-1.md) through a restart.

**Test.** `ReplacedStoresTest.onlyAReplacementDeletesDiscardedStoresToMakeRoom` failed without the fix.

**Cost.** After a crash between the replacement and that deletion, the old stores stay until the comparison, or until the margin is used up.
