# One copy exports on several cores

## Problem

A batch begins at the cursor where the previous one ended, so a copy exported one file at a time: one core's rate, 60 to 100 MiB/s. The balancer hides that with a copy for each chunk.
A reshard has one copy for each pair of shards, so moving 280 GiB to one shard took about an hour on idle servers, by computation.

## Options

| Option | Verdict |
|---|---|
| More copies for each pair | Each takes a slot, a line in every directive and report, and its own catch-up, and all must be caught up at once. |
| A cursor for each part at the recipient | Gaps, rewinds and the confirmation all rely on one cursor. |
| Compress the blocks of one file on several threads | The iterator is half of the cost, and stays serial. It uses only one replica. |
| **The leader plans the ends of the next files, and sends them in order** | Chosen. The recipient's protocol is unchanged. |

`ScanPlanner` finds the position at which the chunks' samples reach three quarters of a file, and the step's entry carries it to the exporter and the confirmer. The size limit still applies, so a wrong sample
or one large tag cannot make a huge file. The export then ends early, and its rest is exported before the later files are sent.

Each part is read as of its own log entry, which follows the first batch's. So it has every change that the cursor counts, and the catch-up repeats the later ones. The only new rule is that a cursor keeps the newest `last_change`
of all earlier parts, because a rest is read after the part that follows it. The model has no order among the batches' reads to change.

## Result

`scripts/measure-jobs --jobs abort --rows-mib 4000` on a quiet machine, one run each, until a third of a reshard to one shard was copied: 138 MiB/s at a write p99 of 11 ms before, and 344 at 14 ms after. That reshard has two copies.
The second run lasted 2.3 s, with the command's start and the first file, which is exported alone. It includes the cheaper encoder. Neither run compared the rows; a committed reshard of 150 MiB did, and none was wrong.

## What it nearly got wrong

- **A failed part discarded all others.** A follower refuses an export when it has ten, which is common with ten shards on a server, so the first part might never have finished. Now only the failed part is repeated.
- **Finished parts hold slots.** An older copy would have taken each freed slot, and kept the parts of a younger one waiting for hours. A copy whose parts wait for a missing one now goes first, and a stopped, disputed or failing copy discards them.
- **A throttle is charged when a batch is sent,** so eight exports would have passed it at once. Throttled copies stay serial.

## The confirmer

The exporter was chosen by its speed, and the confirmer was the other follower. A slow follower was therefore spared the exports, and confirmed every file. Both now come from `ReaderCosts`.
This was found by reading, and has only a unit test.
