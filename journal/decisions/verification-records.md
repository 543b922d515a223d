# Verification records

## Problem

The nightly `verify` read every layer again, and `prune` read a whole full backup about once a month, on one machine. At 2% of changes a night, 98% of that reading repeated the night before.

## Options

Compared by reasoning.

| Option | Verdict |
|---|---|
| Records in the coordinator's log | `verify` and `prune` must work without a cluster, and outlive it. |
| One record for each layer | Workers would have to merge their results, and an interrupted verification would leave nothing. |
| **One small file beside each part** | Chosen. Each worker writes its own, a prune deletes it with the part, and release 0.6.2 ignores it. It costs one request for each part. |
| A share of the old layers at each `verify --new` | With a backup every 5 minutes, the cost would depend on how often it runs. |
| **Records expire** | Chosen. After 15 to 30 days, by the part's hash, so a full backup does not fall due in one night. `verify --new` and `prune` use the same rule. |

A full `verify` merges the layers, and skips whatever lies below a part that is not incremental. So it records only the layers down to the first with such a part, and only after every item has succeeded.
It cannot tell which part a damaged block belongs to, so it then deletes all records of the backup.

`prune` first tries the newest backup, whose records the nightly run keeps current. Beginning with the oldest, as its reading does, would have read a superseded chain once its records had expired.

## Cost

A prune now trusts a reading of up to 30 days ago. Before, it trusted no earlier one, but never read the layers that the deleted backups shared.
