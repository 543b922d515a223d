# Backup, verify and prune as jobs

## Problem

One blocking command drove each backup. A closed terminal ended it, nothing listed or aborted it, and it needed its own takeover logic, which the simulator never ran.
`verify` read a whole backup on one machine: by extrapolation 8 to 42 hours at 100 TB. The command also sent every shard its own queries and held every shard's chunk list.

## Design

The log holds a job's arguments, its stage, a small state and a bit set of finished work items. A driver on the leader sends calls to the servers, and every step that touches the repository is a task on some server.
So the coordinators need no access to a repository, and `core/` stays without I/O. The options below were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Where are the cuts? | In the log. Chunk lists can be 100 MB at 10 million chunks. | The log has 8 bytes for each shard, the index. Each upload stores its cut in its summary, and the assembly checks indexes and coverage. A gap is thus found after the upload, which only a rollback causes. |
| What does a new leader do during the cut? | Continue the attempt. The predecessor's cuts and the attempt number would have to be logged. | Begin again under a new backup id. Nothing has been uploaded. |
| A delayed `prepare` task? | One id for each job. The late task could then overwrite the pending record with another base, and a prune could delete the real one. | Each run draws an id. A late one with a higher id costs the job a new cut. |
| Who may discard a pending backup? | Any later job, once the earlier has ended. A late `publish` then writes a manifest for deleted files; the model finds that in 43 states. | The logged COMMIT or ABANDON decides, as before. A backup of a lost history gets COMMIT, since it may hold the only copy of its rows. |
| Is a logged commit enough? | A rollback of the coordinators could lose it, and an abort would then be OK for a published backup. | The last task is sent only once the witness shards have the commit. |
| Who releases the hold? | `release_after_ms`, which leaves it for two minutes. | The hold names its job, and the leader releases each one that no driver of its own needs. |
| Secrets | The log, or files on the servers | The memory of the leader and of every server. A new leader asks the servers. |
| A server that sees a copy of the repository | The command checked each upload in its own view. Now a server also publishes, and could do so in the copy. | The command writes a marker with a random name, and a server works only where it finds that. |
| An expired AWS token | Fail after `--timeout`, which discarded the upload, so a backup that outlasted one token never finished. | Wait up to 12 hours, pinned, for any command on that repository to bring a new token. |

The cut's three rounds send one message to each server. A turn of the leader handles at most 512 shards and 64 servers. Polls of one server fall on the same instants, so they share a message.
Backup queries no longer pass the server's read scheduler, where each counted as a full page.

`job.pml` has a race for each of six rules, and 353,758 states without one.

Beginning the cut again has a price, which the simulator found at seed 92: with a new leader every 3 s and one server that was alive but silent, the probes took 5 s and no backup ever got past them.
A probe now gives up on a server after one unanswered call of 1.5 s. Leaderships that are shorter than the steps before the cut still starved a backup, until [those steps were logged](job-progress.md).

## No child process

The HTTP routes run their command on a thread of the node. Restore, export and import first kept a child JVM, because a node exits when its heap is used up. But a restore only watches its job, an export streams,
and only an import sorts. So an import now gets a sixteenth of the heap, and the lock file, the pipe of the lease and the child's login are gone. The end of the lease interrupts the thread, where it ended the process.

## Which replica uploads

On 12 machines of one core, the median server finished a full backup after 41 s and the last after more than 100 s. Only leaders uploaded, and by reading, the voter that was first in the list confirmed every page.
The coordinator now gives each server two uploads at a time, first of the shards that it leads, and each voter asks the next one by id. A new leader of the coordinators may assign a running upload to another replica, which repeats at most that shard's remaining work.

A follower with a hung disk then kept uploads for ever in the simulator, because each leadership of 3 s was shorter than the timeouts. Such a replica now passes its uploads on after 1 s, and is not awaited if the others have lost the cut.

## Work that never ended

Of 12,000 new seeds, 13 left a backup or a verification unfinished after 120 s without new faults. The fixed seeds had shown none. Two causes were confirmed by tests that fail without their fixes; the other seeds were not traced singly.

| Cause | Fix | Rejected |
|---|---|---|
| A server with a hung disk answers the polls of its upload, so the backup waited ten minutes and then failed. | Work leaves a server that the coordinator does not count as working, if another one is. | A shorter stall timeout: an upload may rightly wait that long behind others. |
| Each leader gave a task a random id and server, so a task that outlasted a leadership began again for ever. On 400 machines that kept a backup from being published. | The id is a hash of the job and the task, the server follows from it by rendezvous hashing, and a leader that steps down cancels nothing. | Logging the id and the server: it costs an entry for each task. |

The stable choice of a server had a cost that I had not foreseen: 4 of the next 5,000 seeds still hung. If the chosen server is alive by its relayed heartbeats but gets no call, every leader waited 5 s for it, and led for 3.
Work now leaves a first server that misses its first call, and a leader tries last the servers whose latest call timed out.

A new leader can so receive a result that is up to 30 s old. That is no new case: any reply may be delayed, and a task of a former leader could always run on.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/backup.md) has the outline.

`backup`, `verify`, `backup merge` and `backup prune` are **jobs**. The coordinators' log holds each job and the work that it has finished, their leader drives it, and the servers do the work.
The command only submits the job and watches it. So a job survives a failover, a closed terminal and any signal to its command, and repeats no finished upload.

```
shardfence jobs                                      # also in `status` and on the page
shardfence backup --repository R --id ID             # watches the job ID again, or prints its result
shardfence abort ID
```

| Job | Stages | An abort is `too_late` from |
|---|---|---|
| `backup` | `cutting`, `uploading`, `publishing` | `publishing`. After an abort that is OK, the backup never becomes visible. |
| `backup prune` | `deleting`, once its list of deletions is logged | `deleting`. After an abort that is OK, nothing is deleted. |
| `backup merge` | `merging`, `publishing` | `publishing`. After an abort that is OK, no backup uses its files. |
| `verify` | `reading`, `recording` | Its end |

A job ends `committed`, `aborted` or `failed`. The command exits 0 only for the first, 3 for an abort, and 3 or 75 with the reason of a failure. A job fails once one of its steps has been impossible for
`--timeout`, or for ten times that after its commit; in that case it may have taken effect. Holds do not pause these jobs, but `job pause` does. A restore of volumes fails them.
Backups to one repository run one after the other, so a paused one holds up the later ones. At most 16 repository jobs are active at a time.

The key and the S3 credentials are never logged. The coordinator's leader and the servers keep them in memory while the job is active, and a new leader gets them from the servers. If all those nodes restart,
the job waits until the command is repeated with its `--id`; a command that is still watching does that by itself.
If an AWS session token expires, the command exits 75, and the job waits up to 12 hours for any of these commands to bring a new token for its repository. It keeps its cut and its finished work.
