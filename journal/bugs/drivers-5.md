# drivers-5: one `CONFIG GET` blocked a server for seconds

**Found by** a model testing the listeners. Four patterns of 1 MiB delayed another client by 3 s, and caused elections.

**Cause.** Only `SCAN` limited its pattern.

**Fix.** The patterns of one `CONFIG GET` have at most 1 KiB together.

**Cost.** None that a stock client sees.

**Test.** `RespConnectionTest.longPatternsOfConfigGetAreRefused`.
