# A server's removal is a job

## Problem

In 0.3.0 `node remove` set a flag. Nothing could pause it, take it back or show its progress, and it put two replicas in one zone without a word. Under `--server-rate 2MiB/s`, the rebuild cut a shard with three
healthy voters from 2,025 writes a second to 337. A reboot of more than 60 s began the same copying, and the server's return did not end it.

## Decisions

- The job begins in the entry that marks the server, and commits in the entry that removes it. A flag in that entry separates it from those of 0.3.0, which replay without a job.
- A removal has no copies, so the model of the coordinator is unchanged. Cancelling a replica move sets the previous targets again, which the model of membership already allows.
- Nothing is paused or cancelled unless every previous member is a usable voter. So neither lowers redundancy.
- A rebuild slows writes only while a voter is missing. The same run kept 2,413 to 2,812 writes a second, against 2,062 before the removal. The cost is that a rebuild slower than its shard's writes starts over until the operator raises the rate.
- The repair timeout stays at 60 s. The initial settings are not in the log, so another default would make replicas that replay an old log disagree.

| Pausing a rebuild | Verdict |
|---|---|
| Let running rebuilds end | A full replica takes hours, so a stop would not give a quiet cluster. Not built. |
| Cancel them once the hold is 3 s old | Built first. Each longer hold lost all progress. |
| A flag in the topology stops the recipient's fetches | Chosen. On real processes the job stayed at 112.3 MiB through a hold of 28 s, and went on from there. |

The source already gives up a stalled snapshot after a budget of writes, so a long pause pins a bounded amount of garbage. A paused move without progress is cancelled.

## What went wrong

The first version passed its tests, but on real processes a returned server kept none of its replicas. It was the target of no shard, so it seemed empty and at once got three replicas for evenness, and its repairs were not
cancelled. The fake servers had been usable from their first heartbeat. A server that a repair is replacing now receives nothing, and the cluster was balanced within 4 s of its start.

An aborted removal also left the server marked as leaving in the cluster file, so that `local up` would have skipped it. `abort` now updates the file.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/deployment.md) has the outline.

```sh
shardfence node add server-7 --host db7 --zone zone-a      # also: node replace OLD NEW, node remove NAME
```

The command also updates the cluster file that it was given. Copy that file and the credentials to the new host, and
start the node without `--bootstrap`. Running nodes learn of it from the coordinators. After a change of coordinators,
copy the file to the other hosts and to clients too, because they make first contact through it. A running node that has missed the change
finds the new coordinators there within 2 s.

A removed or replaced node may be dead. If it is not, keep it running until `node list` no longer shows it. The file
marks it as `leaving`, so that it can still be restarted until then.

To replace a dead machine at its address, give the new node another name, the old `--host`, `--peer-port`, `--http-port` and `--resp-port`, and an
empty data directory. The file then drops the old node at once, so that it cannot start again. The command therefore exits 2 while `node list` shows that node as up, or if one
of its shards has no quorum without it. After `abort` it stays a member, which is down, until `node remove`.
Whenever the file drops a server, it assigns that server's
initial replicas to others, so that a cluster created from it has as many replicas. `--bootstrap` treats the `leaving` nodes as dropped.
A new node is rejected if its host or zone differs from a member's only in case or a final dot.

The name of a node that has left can be used again, with an empty data directory. The new node inherits nothing from the old one.

### Remove a server

```console
$ shardfence node remove server-4 --dry-run        # each server's replicas and rows, before and after
$ shardfence node remove server-4 --id r4 --wait   # returns when server-4 may be shut down
$ shardfence abort r4                              # keeps server-4
```

`node remove` and `node replace` of a server begin a job. `jobs` shows its progress, and a stop or `job pause` pauses it. After an abort, replicas return as evenness
requires. The removal of a coordinator is no job.

Name all servers that will leave in one `node remove`. They then leave in one step, when all are empty, and an abort keeps them all. Separate commands can move a replica to a server that leaves next.
`node replace` of a live server waits until the new one runs, and gives it every replica that fits and is spread as well there. To go on without the new server, remove it.

Without `--force` a removal is rejected if it would put a shard's majority in one zone or host, or if the other disks lack room for a live server's data. If such a
majority becomes unavoidable later, the job waits.
