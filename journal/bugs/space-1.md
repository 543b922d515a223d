# space-1: a rebuild on a full disk alternates between two reasons

**Found by** `FullDiskTest`, after an unrelated change had shifted its timing. It read "waiting for a source" where it expected "waiting for disk space".

**Cause.** A rebuild reported the lack of space only during its 1 s backoff, and then "waiting for a source" until the next offer failed too. The test had always sampled the right half of that cycle.
`Groups.isRebuildAdvancing` reads the same field, so a stuck rebuild counted as advancing half of the time.

**Wrong guess.** That the test sampled too early, and should wait for the text. Printing the reason every 100 ms showed the cycle.

**Fix.** The reason stays until a table has been stored. It costs nothing.

**Test.** `FullDiskTest.fullFollowerRecoversAfterAMoveAway` now reads the reason 30 times.
