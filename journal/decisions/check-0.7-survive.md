# Check of upgrades, disaster recovery and alerts in 0.7

A model that had not written these parts ran the procedures of the manual, and then read the code.

## The drill

Nine servers and five coordinators ran in three zones, with TLS, and Prometheus with the shipped rules. They held 60,000 rows of up to 4 KB in 48 chunks, so moves
used table files. Eight Redis clients read and wrote skewed keys, and compared each read with their record. Every row was read after each step. A power cut was
`kill -9` of all processes, so no unsynced write was lost. The next release differed only in its range of cluster versions.

| Promise | Run | Result |
|---|---|---|
| An upgrade rolls forward and back | A zone at a time, with a reshard between the releases; then forward again, and `upgrade finalize` | No error reply in 27,496 requests. 38 reconnections to a stopped router were refused, and one connection closed without a reply. `finalize` beside silent nodes exited 3. |
| A power cut with a dead machine heals by itself | During a reshard; a server and a coordinator stayed off | All shards served at the first look, after 20 s. The reshard committed. |
| A lost zone waits for the operator | Three servers and a coordinator were destroyed | No failed request in 68,390. `ZoneDown` and `RepairDeferred` fired. `repair approve` and `node replace` healed it. |
| A lost quorum has a remedy | Two servers of a donor and a recipient were destroyed in a reshard | `ShardUnavailable` fired, and `status` printed the command. The verdict was no loss, and the reshard committed. |
| A shard without a survivor is reported | All three servers were destroyed | Exit 3. `salvage` of another shard worked, and of that shard named the lost range. Backups and a whole `export` exit 75. |

After each of the first four, all 60,000 rows were right, and no read had been wrong.

## What broke

| Fault | Found by | Fix | Test |
|---|---|---|---|
| After `recover --trust-disks` on disks from before a move, the donor owned 8 of 8 chunks and the recipient none, against the map's 4 and 4. | The author's reading | The correction of ownership follows every operator's override. `status` names the ranges that lost rows. | `LostMovesTest` |
| The correction deleted a donor's rows although the recipient had lost the same move. | The author's reading | Each replica first saves them for `import`. | `LostMovesTest` |
| The correction committed a staged copy whose table file this replica had missed, and reported nothing. The check for gaps saw only listed moves, not closed ones. | Reading | The replica takes a snapshot. A sole voter reports the range. | `TableCopyTest` |
| A request that waited for an election was dispatched past the doubt of ownership, which was checked only on arrival. | Reading | It is checked at the dispatch too. | `ShardReplicaTest` |
| The correction dropped [inherited receipts](inherited-receipts.md), so coordinators that had lost a commit could give its chunks two owners or none. | Reading | It keeps those that agree with the map, unless it also splits the chunks. | `ShardReplicaTest` |
| `ScrapeFailing` could not be evaluated while several coordinators reported a dead node, so it froze in its last state. It then named three running nodes. | The drill | The rule aggregates over the coordinators. | `PrometheusTest` |
| For a shard without a survivor, `status` said to start nodes that can never return, and the manual to restore a backup. That loses the latest writes of all other shards too. | The drill | Both name `salvage`. | `LostNodesTest` |
| The manual did not say that a stopping server closes its Redis connections, and `recover --lost-nodes` printed `\n` for its line breaks. | The drill | Corrected | |

On real processes, two disks from before a reshard were trusted after the fixes. `status` named the range, 29,920 of 60,000 rows were missing, and an import of the saved files
brought all of them back. A first attempt imported while the donor was still saving, and missed 1,875 rows, so the manual now says to wait.

## Options for a trusted old disk

| Option | Verdict |
|---|---|
| Every branch causes a doubt | Each restart beside a dead voter would then need the coordinators. |
| The coordinators notice a map version that is too low | It would also cover a shard of one replica. But the old donor serves until they do, and they need the latest version of each shard. |
| **A trusted replica marks its votes** | Chosen. Nothing is served before the doubt. The price is that a trusted shard waits for the coordinators, even on current disks. |

## Options for the last copy

| Option | Verdict |
|---|---|
| The coordinators give the chunks back to the donor | It needs no operator. But a recipient must then wait for a new report of every shard, one of which may be dead, and the map gets a new kind of change. That needs a model first. |
| A checkpoint in `diverged/` | It is instant, but no command reads one. |
| **One file of `saved-rows/` for each chunk** | Chosen. The donor cannot know whether the recipient has the rows, so it saves all that it gives up, and serves nothing meanwhile. |

## Changed tests

| Test | Verdict |
|---|---|
| `MetricsTest` | As strict: `PrometheusTest` now requires a sample of every metric of the rules and the dashboard. |
| `AdminRoutesTest` | As strict: nodes send `lost_nodes` themselves, and its request has a route in `OpenApiTest`. |
| `OpenApiTest`, `PackageDependenciesTest`, `HttpInputTest`, `RequestGuardTest` | As strict: they gain routes, a layer and constructor arguments. |

## Left out

The web page, Grafana, the return of a zone, Java clients during an upgrade, and `/ready` behind a partition were not run. The code of `/ready` and `--repair-max-lost`
was read without a finding. The correction of ownership still has no model, and a shard of one replica on an old disk gets none. Both were added later: see [missed-correction](../bugs/missed-correction.md) and [replica-1](../bugs/replica-1.md).
