# One meaning of "intact"

## Problem

Publication, `verify`, `prune`, the schedule and the page each decided for themselves whether a backup counts. So [an empty one](../bugs/backups-1.md), [an unconfirmed one](../bugs/known-13.md) and [one with known damage](../bugs/jobs-5.md) each passed some of them.
The options below were compared by reasoning. Nothing was timed.

## The predicate

| Part | Decided by |
|---|---|
| Confirmed, and no empty layer | `Repositories.findDefect`, from the summary. The coordinator can call it. |
| Each chunk once | `Layers.requireCoverage`, wherever a layer is written or read |
| No missing or corrupt file | `FileCheck`, whose listing of a part's directory also shows the record `damaged`, without another request |

## Files that are written twice

| File | Verdict |
|---|---|
| `pending/ID` | Its versions meant different things. Each has its own name now. |
| `verified` | A late write could undo a withdrawal, so `damaged` is a separate file that outweighs it. |
| `merged` | Every version is valid, and [the larger stays](../bugs/known-19.md). |
| `backups/ID` | Always a copy of the one `assembled`. |
| `progress`, `summary`, `group-N`, `item-N` | Every version names complete files of the same cut or plan. |
| `histories/`, `jobs/`, `restores/` | Only the name counts, or the contents are the same. |

| How the publication finds its manifest | Verdict |
|---|---|
| A random name, logged with the commit | The next backup must also complete one whose log was lost. It would need a listing and a choice. |
| **A fixed name, created only if absent** | Chosen. The logged backup id then names exactly one manifest. The store already had to support that for the header. |

## What a prune proves

| Option | Verdict |
|---|---|
| Some backup to keep has records of up to 30 days | The rule of 0.7.0. It could delete the newest intact backup while an older one stayed, and lost the race with a merge that was about to find damage. |
| Wait for running merges | A merge takes hours, and most damage is found by no merge. |
| Read everything in every prune | Days at 100 TB. |
| **Read what the next backup to keep does not share with the deleted one, unless it was verified after the newest backup began** | Chosen. If that is damaged, the expired backup stays. |

## Cost

Each layer is read once more, when the last backup without it expires. That is about one increment in most prunes, and the size of a full backup once after each full backup or merge of all layers.
With `--keep-daily`, each day's merged layers are read again when the day before expires. The first prune after a long time without one reads every kept backup's own layers.
`verify --new` now also checks each row's checksum, as the other readers do.

Two tests required the old rule. `pruneReadsNoRowsIfABackupWasPublishedAfterTheVerifiedOne` now also verifies the successor, and `pruneKeepsTheLastIntactBackupUntilAnotherIsIntact` expects the substitute to stay for one more prune.
