# Check of the fixes of ownership recovery

A model that had not written them attacked 089176bf, 5ebc8b05, 02f2fe1b, eaface06 and 52040214. It did not run the Promela model. The machine was overloaded, so times are CPU times of single runs, and are high.

## Finds

| Id | What | New | State |
|---|---|---|---|
| [arrivals-3](../bugs/arrivals-3.md) | `salvage` put current rows into `FILE.outdated` | Yes | Fixed |
| [arrivals-2](../bugs/arrivals-2.md) | Comparisons of claims block the coordinators' leader | Yes | Fixed |
| [arrivals-1](../bugs/arrivals-1.md) | The limit of [orders-3](../bugs/orders-3.md): after `--trust-disks`, a donor serves stale rows while its recipient is down. 5 of 5 reads, in 3 of 3 runs with verified servers. They were refused once the recipient ran. | No: 0.7.0 serves them afterwards too | Fixed |
| [arrivals-4](../bugs/arrivals-4.md) | A recovery's heap grows with all past moves; see below | Yes | Fixed |

## Cost

These figures precede the fix of arrivals-4. Generated inventories of 4,000 shards and 1.8 million chunks, after random moves of single chunks, were passed to `RecoveredMap`. The first row omits the new fields, as 8b5df027 does.

| Past moves | On the wire, MiB | Heap, MiB | Assembly, s | One comparison of `ClaimMonitor`, s |
|---|---|---|---|---|
| 1 million, without hints | 6 | Under 20 | 0.4 | None |
| 1 million | 55 | 335 | 0.6 | 0.2 to 1.7 |
| 5 million | 173 | 915 | 1.5 | 0.8 to 3.9 |

A past move costs the coordinators' leader about 150 bytes, while it is rolled back or recovers. So the default heap of 2 GiB would be full at about 12 million moves, which was not run. A higher `-Xmx` avoids that.
The limit of 65,536 hints applies to each shard, and so bounds little. Keeping the inventories serialized would need a fifth of that heap.

By reading, outside a recovery:

- A report grows by two numbers, and only during a doubt. A directive grows only if it is a correction, by the commits that its shard has missed. No checkpoint holds arrivals or hints.
- The arrivals grow on disk with every commit, as the history does. A shard has at most one hint for each chunk. Hints to different recipients were never merged.
- A directive that deletes rows, and a split, visit all hints of their shard.
- After a rollback, `salvage` sends one request for each extent of every shard with a higher map version, one after the other. That can be a million for each salvaged shard.

## What held on real processes

| Run | Result |
|---|---|
| Reshards under writes, killed servers, two lost and one rolled-back coordinator, each recovered. Three runs: from 0.7.0 through a mixed cluster, a node's rollback and `upgrade finalize`; with three splits; with three splits and sole replicas. | All 8,820, 9,291 and 10,462 rows were right. No range was named, no row saved, and no healthy shard suspended. |
| A range leaves, the chunks split, and it returns, unseen by the shard's sole survivor. Three runs: with the coordinator, without it, and without it after the range had left on 0.7.0. | Its 500 keys were refused and named. The other 1,500 were right. |

## Changed tests

| Test | Verdict |
|---|---|
| `ContradictingShardsTest` | Justified, and stricter for `salvage`. No race was found: the suspension that it waits for is logged, nothing ends it before a recovery, and the old disks are copied under a stop. It passed 5 of 5 runs under overload; an idle machine was not available. Only `OwnershipCheckTest` now covers "two shards claim". |
| `DisputedSalvageTest`, deleted | Justified. It imitated the command, and the test above runs it. Neither had later moves, which hid arrivals-3. |
| `TrustedDonorTest` | Stricter: it reads 15 s earlier, and requires every row after the recovery. |
| `RecoveryOrdersTest` | Stricter: one more assertion, with the same seeds and draws. |
| `AbortedPreparedCopyTest`, `UnnamedLossTest`, `RecoveredOwnerTest`, `LossAcceptanceEndTest` | As strict or stricter. |
| `OutdatedRowsSeedsTest` | 52040214 narrows its workload to two lagging servers, which its message omits. A third can stop a shard by [known-29](../bugs/known-29.md), which is not this test's subject. |

## Review of this check's fixes

Another model read both, and found no defect. It ran `SlowClaimComparisonTest`, but no salvage.

| Fix | Verdict |
|---|---|
| 93f1a866, arrivals-2 | Correct. The background reads only copied maps of immutable messages, and a late result changes only its own, possibly discarded, object. A shard obeys a late suspension only at the compared map version. A shard that goes on during the assembly still restarts the recovery. Both tests use simulated time. |
| 86854873, arrivals-3 | Correct. It only removes positions from the outdated set, and on equal versions both files keep the rows. The fallback for 0.7.0 is the former rule. Each contested extent visits all later claims, which is slow only if thousands are contested. Its test uses fake replicas, so no test checks that a real server sets `extent_map_version`. |
