# moves-1: Writes that changed no row blocked all writes to a copy's chunks

**Found by** a model that tested moves, without any fault.

**How it showed.** One copy of a reshard had caught up and waited for another. After 512 KiB of `SET NX` on existing keys, every write to its chunks failed.

**Cause.** A write is charged to the copy's credit at admission, and only a sent batch returned credit. These writes caused no batch, and once the credit
was gone no write could.

**Fix.** A write that is applied without effect is refunded. A duplicate returns OK, and a write that the guard refuses is never applied, so an exhausted credit is also
reset when the recipient has everything and less than a page of the log is unapplied.

Rejected: charging at apply, as the report proposed. Up to 8,192 waiting writes are released at once, and all would pass before the first is charged, which
ends the bound on what is left for the freeze. The reset alone would still delay harmless writes beside a throttled backlog.

**Cost.** One small allocation for each charged write.

**Tests.** `ShardReplicaTest.duplicateWritesDoNotBlockACopyThatHasCaughtUp` and `writesThatChangeNoRowCostNoCreditBesideABacklog`.
