# consensus-5: a node that returned after `recover --trust-disks` undid later writes

**Found by** a model testing consensus. The trusted replica won the term that the missing leader had used. That node returned with its disk, joined, and once it led, 50 of 201 later writes were gone. The manual told the operator to empty it first.

**Cause.** Different entries had the same term and index.

**Fix, wrong guesses and cost.** See [diverged logs](../decisions/diverged-logs.md). The missing node may also have been only paused, and return as a
leader: then two leaders of one term end that term instead of a process, and the old one can confirm no read.

**Tests.** `RecoveryTest.replicaThatReturnsAfterTrustedLossIsRebuilt`, `DivergenceTest.leaderThatResumesAfterTrustedLossServesNothingAndIsRebuilt`.
