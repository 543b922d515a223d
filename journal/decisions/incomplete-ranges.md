# What a range that has lost rows answers, and how that ends

A correction of ownership knows the exact range whose rows a shard lacks. In 0.7.0 only `status` used it, for a day. On real processes 97 of 200 rows read as "not found", `SET NX` succeeded for
all 97, and a backup exited 0 with 103 rows ([known-12](../bugs/known-12.md)).

## Which requests fail

| Option | Verdict |
|---|---|
| All requests | The range would be down although new rows are safe, and nobody could check an import before accepting it. |
| As in an undecided range: all but plain `SET` and `DEL` | An import would undo an acknowledged `DEL`, and imported rows would stay unreadable. |
| **All whose answer or effect depends on an absent row** | Chosen. Reads of existing rows and plain `SET` work. All conditional writes and deletes fail, also of existing rows, which keeps the rule to one line. |

That needs every existing row to be right, so the staged rows of an unprepared copy are saved and not committed ([lineage-1](../bugs/lineage-1.md)).

Writes are judged where they are applied, after the lookup of their write record, so a retry of an applied write keeps its result. The refusal is not recorded.

`import` without `--overwrite` sends `SET NX` for small inputs, so it needs a way through. An earlier release refuses an unknown field of an operation, so the client sets `is_import` only
after the new refusal, which only cluster version 9 sends. That costs a second round trip for each row of the range.

## How the state ends

| Option | Verdict |
|---|---|
| After 24 hours | It is the bug: a weekend is longer. |
| With an import | An import may be the first of two, and an empty range has nothing to import. |
| A request to the shard | It would have no id, role or audit record, and would miss a chunk that is moving. |
| **A command in the coordinators' log, which directives carry** | Chosen. It names its ranges, and is answered once no shard reports them. |

The coordinators keep only the latest acceptance, until the shards have applied it ([lineage-4](../bugs/lineage-4.md)), and send it to each shard that reports an incomplete range. A shard stamps a loss with the cluster time of the directive that corrects it, and obeys only a
later acceptance. So the order of the coordinators' log decides, and no clock. The end of any doubt of ownership renews the stamp, because the shard may have lost the import too.
A superseded acceptance is retryable and asks for a new id. All of these errors keep a range refused.

## Moves

Pinning such chunks would block drains and repairs until an operator acts. So `PrepareMove` carries the positions, as it carries write records. The state is exact, and only reports merge ranges beyond 256.

## The upgrade

At cluster version 8 nothing is refused, since no acceptance can be logged. 0.7.0 never deleted its record, and only stopped reporting it, so the finalization drops one that is older than a day,
and the positions that the shard no longer owns.

## Finding a shard that has lost moves

See [known-11](../bugs/known-11.md).

| Option | Verdict |
|---|---|
| The map version of each shard's last closed move, as the report proposed | It needs new logged state, and commits apply out of order, so a shard's highest version does not prove the earlier ones. |
| A report that falls behind an acknowledged list | A new coordinator leader has no such memory. |
| Only the coordinator compares, and then asks for a check | A new leader's first list precedes the report, and would delete the staged rows that the correction can still commit. |
| **A digest of the chunks, in directives and in reports** | Chosen. The shard checks itself before it applies a list, and the coordinator's comparison of reports serves `health` and `stop`. |

The digest is a sum of hashes of range boundaries, so both sides update it for each changed range, and a split leaves it unchanged. It costs 10 bytes in each directive and report. Its time was not measured.
It does not show a chunk that has left and returned, nor lost writes without a move. The model was not extended: `correction.pml` begins a check only at a start, and has no incomplete ranges.
