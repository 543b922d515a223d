# Damage in a file that all replicas share

## Problem

In 0.4.0 damage in level 0 stopped all replicas of a server, damage in a log stopped the node, and `EIO` on a log write blocked it. The remedy was always an operator who emptied the directory.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Drop the file from the open database | [No way was found](damaged-replicas.md#level-0). |
| Keep the log, and replace only the state | A log that begins above an empty state is a new case for recovery and its model. |
| Exit, and let the supervisor start the node | `local up` has none. |
| Reopen the stores inside the process | Every component would need a shutdown path. Today each start is a crash recovery. |
| **`execv` with empty stores** | Chosen. To the group it is an empty disk, which the model and the simulator already cover. |

## When it is safe

An empty disk is the group's one wrong disk, and the old files may hold the last good copy of a row.

- A server that still runs asks each other voter for a snapshot, and declines the offer. An offer proves that the peer has recovered and has read all its rows. A damaged replica offers none, so two damaged
  servers wait for each other and are repaired elsewhere, instead of leaving one replica beside two empty disks. An offer is void when its peer's incarnation changes.
- A node that cannot run can ask nobody, so it moves its stores to `damaged/` first, and deletes them after one such offer for each group. A disk that is 70% full cannot hold both copies, so the rebuilds wait for that.
- A second corruption while `damaged/` exists ends the node. That bounds the restarts on a dead disk.

These rules are argued and tested on real processes. They are not model-checked, and the simulator does not run them.

## `EIO` on a write

Treating it as corruption was rejected: one outage of shared storage would empty all three replicas. A buffered write fails when it must first read a bad block, which happens in recycled segments.
The retry now truncates the file at the write's offset, and so gets new blocks. If it still fails, the server counts as [stalled](stalled-servers.md). A failed sync still ends the process, because its pages are lost.

## Wrong guess

The first version looked for offers among the group's members. An empty replica knows none, so `damaged/` was deleted only where the log alone could rebuild it.

## Two gaps that the review found

An offer stayed valid until its peer restarted, so a server that waited long for one group could delete its store after both peers of another were damaged. `IntactCopiesTest` reproduced that.
An offer now lasts 15 s, and is renewed every 5. A replica that had only fallen behind the log discarded its rows without asking its source to read its own; it now asks, at the cost of that read.

That read had two costs. Beside a dead voter the group acknowledged no write until it ended, about 30 minutes for 280 GiB by estimate, so it is skipped while a voter is down. And in seed 1014472 a request to a
node that received nothing took 19 s, in which the other source's verification expired. A source that leaves a request unanswered is now skipped for 30 s. A reply that says "verifying", instead of a refusal, would need no such rule.
