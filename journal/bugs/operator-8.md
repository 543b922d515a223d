# operator-8: `salvage` exited 0 with the rows of a lagging replica

**Found by** a model that audited the code, and shown on real processes by another.

**How it showed.** The only replica that answered had been down for half of the writes. The file had 500 of 1,000 rows, with warnings and exit 0.

**Cause.** Only lost ranges decided the exit code.

**Fix.** Exit 0 needs a proof that the newest replica has every acknowledged write, and no `older` range. `SalvageSources` has two proofs:

- A write is applied before it is acknowledged, so it is enough that all replicas answer and have replayed their logs. Damaged replicas need this one, because their logs grow while they apply nothing.
- An acknowledged write is in a majority's logs, so it is enough that one replica has applied all that a recovered majority holds.

Exiting 3 on every warning would have been simpler, but one dead server would then fail all its healthy shards. For the same reason a range is `older` only if its
replica lacks an entry that may have changed a row: damaged replicas stop at different elections' empty entries.

**Cost.** The last survivor of three always exits 3, even if it has every row, because nothing proves that. An unproved run waits up to 5 s longer.

**Tests.** `SalvageTest` for the proofs, and `SalvageRecoveryTest` for the exit code.
