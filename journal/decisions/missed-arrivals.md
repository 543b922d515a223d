# Which rows a shard may keep after it has lost entries

**Problem.** A correction told a shard only which chunks it owns. The shard kept whatever rows it had of them. That is wrong if a chunk has arrived again in the lost entries: after an aborted attempt
([orders-4](../bugs/orders-4.md)), after it had left, or on paper only, because `recover --coordinators` believed an outdated claim ([orders-1](../bugs/orders-1.md)).

**Rule.** Rows of a chunk are current only if no later commit of that chunk is known. Three parties can know one:

| Who | What it keeps, from cluster version 9 | Used by |
|---|---|---|
| The coordinators | `ChunkArrivals`: each commit by recipient and map version, with its move id | The correction, which lists those above the shard's map version |
| A donor | Its hints, each with the id and version of its move | `ChunkClaims`, which turns the last one of a chunk without a current claim into an arrival |
| Rolled-back coordinators | Their arrivals up to the rollback | The same, unless the donor is still frozen, or a shard that was not continued claims the chunk |

`MissedArrivals` applies the rule on the shard, so both paths share it. The model is `outdated_rows.pml`.

| Option | Verdict |
|---|---|
| Never commit a prepared copy whose move is closed | Needs no new state, but the loss of just the commit, which is the common case, would need an import. It does not cover a range that has returned. |
| Add move ids to `OwnershipHistory` | It is ordered by version only. Each start of an idle sole replica would scan the commits of all shards. |
| Keep merging hints, with the highest version | A healthy shard that got the chunk in between would look outdated, and lose current rows. |
| Keep merging, with the lowest version | It misses every later move of a run. |
| **Arrivals by recipient, and unmerged hints** | Chosen. |

**Wrong guess.** The third row was left out at first, as too rare. `OutdatedRowsSeedsTest` failed on it in 2 of its first 80 seeds. The stricter `RecoveryOrdersTest` found nothing in its 27 seeds, nor in 150 others after the fix, because its balancer moves each chunk only once.

**Costs,** counted and not timed. A commit writes one more key of about 50 bytes on each coordinator, which is never deleted, like the history. A donor keeps one hint for each range that it gave away, instead of one for each run of them.
That is at most one for each chunk, and a redirect covers fewer chunks. An inventory grows by up to 2 MiB, and a recovery holds all of them in memory. [A later check](check-0.8-claims.md) has measured that.

**Limits.** The first three are the open bug [arrivals-5](../bugs/arrivals-5.md).

- Moves from before cluster version 9 are no evidence. A prepared copy of such a move is saved and named once the move has closed.
- An inventory has only the latest 65,536 hints.
- A recovery replaces the arrivals. A replica that was down during it, and is later a sole survivor, is judged only by what that recovery found.
- A shard whose replicas and witnesses all start on old disks has no doubt. It serves until the coordinators have compared its first report with the arrivals.
- Rolled-back coordinators that commit further moves reuse map versions. Contested claims are therefore ordered by when their shard received each chunk, for its latest 256 extents.
  If the chunk itself has moved under both, no order is right, and the higher version wins.
