# known-17: a repeated `recover --lost-nodes` said that nothing was lost

**Found by** a model reading the code, while it fixed [ranges-after-repair](ranges-after-repair.md).

**How it showed.** Once the groups had gone on, a repeated command printed "Every group goes on without these nodes by itself, and loses nothing", whatever the first one had given up.

**Cause.** The verdicts come from a survey of the surviving logs, which shows no loss after the recovery.

**Fix.** A finished command adds the groups that the audit log records as at risk for any of its nodes, with the verdict `possible`.

**Test.** `RecoverLostNodesTest` repeats the command.

**Cost.** The command reads the whole audit log.

**What stays.** The record has only the names of at most 100 groups, so a repetition cannot tell `certain` from `possible`. A dry run and the HTTP route do not read it.
