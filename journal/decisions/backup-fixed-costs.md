# The fixed cost of a backup and a restore

## Problem

On 400 servers with 4,000 shards of about 1 MiB and a step-down every 3 s, a full backup of 0.7.0 took 120 s against a limit of 5. Its cut took 94 s, which [logged progress](job-progress.md) has since ended, and the rest 26 s.
In [an earlier run](growth-with-machines.md) a backup and a restore each had 55 s in which almost nothing was transferred.

A trace of the requests showed 17 for each shard of a backup, so 68,000 in that run, and 2 for each shard and layer in the restore's command before its fence, so 32,000. Both come to 600 to 1,000 a second of those runs' durations.
That is the likely cause of both stalls. It was not confirmed on those machines.

## Changes

The counts are exact, and each is of that change alone. The times were taken only with all changes together.

| Cost | Change | Before | After |
|---|---|---|---|
| Each upload and task parsed the cluster file, which has a line for each shard. | The file is still read each time, and parsed if its bytes differ. | 1 parse a shard | 0 |
| Each upload created an S3 client, and read the header and the marker. | A server's uploads share one open repository until a failure, or 5 s of idleness. A directory is still opened each time. | 2 requests a shard | 0 |
| Each write was preceded by a read of the header. | Only in a directory, whose mount can vanish. A write that no later step checks keeps both its checks in S3 too. | 4 | 0 |
| Each upload looked for an earlier one. | The coordinator marks the first call of an upload that has no record. A wrong mark only repeats work. | 2 | 0 |
| The progress record, its deletion, and the header after that | Written only after a full file's worth of bytes | 3 | 0 |
| A restore's command read and listed every part. | A summary has a hash of its files' names and sizes, and one listing covers up to 111 of 4,000 parts. Parts without the hash, or with stray files, are checked as before. | 8,000 a layer | 110 |
| A small file's index and blocks | One request | 2 a part | 1 |
| A verification had 4 items for each server, each of which reads all layers. | At most 256 unless each has 16 MiB | 1,600 items | 256 |
| A round of the cut sent its calls every 512 shards, and each commit caused a reply. | One message for each server. Its replies wait for each other for up to 25 ms, unless one is a refusal. | 35 replies from 12 servers with 600 shards, simulated | At most 24 |
| The first pause of 200 ms was below the 251 ms of an attempt on 400 servers, so two attempts always failed. | At least 150 ms for each 1,000 shards. `backup --output` shares the rule, and raises its pause too. | | |
| After a leader change, the shards waited out the pause. | A server ends it when it hears a new leader. | The pause | The election |
| With a pause of 600 ms, attempts would repeat every 3 s, as the step-downs do. | The delay after an interrupted attempt is random. | | |
| All shards of one leader chose their first builder by the same index. In a restore of small shards, one server of 8 built nothing until the end. | The leader builds the first file. | | |

The threads of a verification's checks now keep its low priority. The JDK may keep 64 idle connections to a store in place of 5, but a backup of 4,000 shards on 8 servers still opened 2,100.

## Measurements

`shardfence local up --servers 8 --shards 1000 --chunks 16000` with 50,000 rows of 1 KiB, 500 writes a second through RESP, and SeaweedFS behind a proxy that logs each request. All ran on 8 cores with the data in memory, and with only the first JIT tier.
The backup ran under a step-down every 3 s, and the restore into a new cluster without load. The builds were da505b46 and these changes with the cheaper takeover, in the order old, new, new, old, new, old, new.
The other cores of the machine were overloaded, and the idle cluster's own CPU use varied from 2.7 to 7.5 cores, so **the times are weak evidence**. No write failed, and 2,000 sampled rows of each restore had their full length.

| | Before | After |
|---|---|---|
| Full backup, s | 47; 33; 53 | 18; 34; 19; 28 |
| Until its cut, from the command's start, s | 19; 5; 12 | 5; 9; 5; 11 |
| Its requests | 17,349 | 6,348 |
| The nodes' CPU-s, with their idle use | 317; 194; 358 | 104; 238; 106; 195 |
| Write p99 during it, ms | 387; 160; 355 | 219; 417; 248; 438 |
| Restore, s | 15.5; 15.0; 15.9 | 11.7; 11.9; 12.3; 13.3 |
| Its check of the files, with the command's start, s | 4.1; 4.0; 4.2 | 2.1; 1.9; 1.8; 2.1 |
| Its requests | 5,162 to 5,186 | 2,251 |

**The write p99 did not improve** on these saturated cores.

With 4,000 shards on the same 8 servers and a disk, once each: the old build had sent about half of its requests when the run was ended after 4.5 minutes, and the new one took 119 s, with 16 until its cut. Without load or step-downs, in memory, it took 41 s, with 4.6.
`backup --output` succeeded with its default pause, after 12 s of attempts, in which some RESP writes timed out. The restore's check took 3.2 s, and the restore 75 s, with 15 s in which no server read anything. That stall was not traced; the command's progress reports also paused, and the disk was shared.

## Rejected, and wrong guesses

| Idea | Why not |
|---|---|
| Compare a listing with the part's total size, which needs no new field. | Two writers of one cut write files of equal sizes, so a stray file would hide a missing one. |
| One listing for a whole layer | Its pages are sequential, and the directory also has the merges, which may be far larger. |
| Use the listing for every check. | It does not read the part's own file. So a restore of over 100 shards may now find a corrupt one only after its fence, as it does a corrupt data file. Backups, `verify` and `prune` still read it. |
| Put the S3 client into the class archive. | Its jars would have to be on the class path of `stop`. |
| Repeated backups cause long compactions. | I saw 180 CPU-s of them. It was one ordinary compaction that wrote thousands of tiny files for a server's 1,500 replicas, at about 17 ms each. |

## What stands in the way

| Cost | Measurement |
|---|---|
| The S3 client's cold start | 1.0 to 1.9 s until the command's first request, and 1.3 to 2 s for a server's first probe. The cut itself then needs 0.7 to 1.8 s without faults. |
| The pause and the write p99 | Every write waits during an attempt. One of 250 ms is more than 1% of any backup under 25 s, so a faster backup has a higher p99. Only a cut without a pause would change that. |
| 6 requests for each shard | Three writes, and three reads that check them. Fewer need a format with one file for a small shard. |
| 2 requests for each shard and layer of the base, in each incremental backup | The servers share them. They prove that the base is intact. |
| `verify --new` and `prune` | 6 requests for each unverified part, and 9 in a prune that reads it. Deleting 12,000 files took SeaweedFS 14 s, in 13 sequential batches. |
