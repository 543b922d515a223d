# Check of long jobs, and of dropped cuts

A model that wrote none of the code ran each kind of job at 8b5df027 on real processes, and attacked d858ba89 ([upload-1](../bugs/upload-1.md), [upload-2](../bugs/upload-2.md)).
The machine was overloaded, so no time here is a measurement. S3 was a mock. It saw no wrong or missing row, and found four bugs, none of them from d858ba89. This check fixed none.

## Finds

| Id | How it showed | Cause | In 0.7.0 |
|---|---|---|---|
| longrun-1 | A long `verify` or `backup merge` exits 75 during the manual's rolling restart, if each server is down for 6 s. Shorter restarts pass. | `RemoteWork` forgets a server's silence only when the work stores more rows, which a task never reports. The task passes from each restarted server to the next, until all count as failed. | Yes |
| longrun-2 | The same restart makes a backup discard all uploads and take a new cut, although `can-restart` approved each step and the cut was saved. Of three long backups, it hit one with restarts 80 s apart, and one at 96%. | The same. An upload reports stored rows only for each 32 MiB, and three stale silences count as a lost cut. | It saves no cuts |
| longrun-3 | After a split, the refined copy of a layer file is lost. `prune --keep 2` then deletes the intact backup before the damaged one, without a warning. The newest backup is checked separately. | `PruneSelection.listUnsharedLayers` compares layers by directory, and the copy lies in that of the original. | No, it exits 3 |
| longrun-4 | Under `--server-rate 1MiB/s`, a restore of 382 MiB into 30 shards exits 75 three times, with no row loaded and no cause named. With `--timeout 5m` it ends after 419 s. | By reading, only a whole table file counts as an advance, and many transfers share the rate. | Yes |

## What held

The coordinators' leader stepped down every 3 s in all these runs. Each recorded writer sends one write at a time, so a backup must equal a prefix of its writes that ends near the cut.

| Run | Result |
|---|---|
| An encrypted backup of 128 shards, slowed to 16 minutes by the store, with two writers and a rolling restart of all seven nodes | It kept its first cut. Its restore into another layout had exactly the 49,968 rows of that cut. The next backup was exact too, and no checkpoint stayed. |
| A server that restarted while it saved its cut | `can-restart` refused the next server until the shards that depended on it were uploaded. |
| Under two writers and `--server-rate`: an import (65 s), a verification (87 s), a reshard (250 s), a merge (106 s), a drain (84 s), a prune (136 s), a split and a scrub | All ended, and the four full or incremental backups between them were exact. The restore at 300 KiB/s failed by its timeout, which is longrun-4. |
| Two imports of over 3 minutes beside 28 backups, and a restore of 4 minutes, each through a rolling restart of all nodes. The restore also ran beside a `node remove`. | All exited 0, with exact rows. |
| Six imports of 105,000 lines with duplicate keys and a large tag, four of them with 4 MiB of sort memory, beside exports, backups and `backup --output` | The cluster, its backup and that backup's restore were exact. The concurrent exports and the restored snapshot files had only old or imported values, and every old key. |
| Five paused backups under random imports, reshards, splits, restores into the emptied cluster, merges and prunes. All servers were killed twice, and one then had checkpoint files deleted or truncated. | Each kept its first cut, and it and the next backup were exact. |

## d858ba89

Resumed cuts of 12 shards lost their checkpoints while their uploads ran, once to a lack of space and once to corrupt table files. Each backup ended within 7 s, with exact rows.

| Replicas that lost them | Result, for both faults |
|---|---|
| One of three | The first cut stayed. |
| Two of three | A new cut |
| The only one | A new cut |

The budget for saving a cut was only read and run in its test. Mixed releases were not run, because no cut is saved below cluster version 9.

## Tests

| Test | Verdict |
|---|---|
| `UserRolesTest.peerPortShowsNoUserTableInTopologiesOrDeltas` (ffadbbc0) | Justified, and as strict. It keeps every assertion, passes only on a reply with deltas, and repeats no failed assertion. It failed for each of three planted leaks: the flag `keeps_user_table`, the table in a delta, and the table in a topology. The class passed 4 of 4 runs. |
| `PruneFallbackTest` (ffadbbc0) | Stricter: it also checks the reason. |
| `CheckpointsTest`, `ViewCheckpointsTest`, `CrashedCutTest` and the fakes (d858ba89) | They only gain assertions and cases, and reading them showed no race. The first two have real threads, and passed 4 of 4 runs. |

Not run: volume snapshots, upgrades, `node add`, `node replace`, a schedule and credentials.
