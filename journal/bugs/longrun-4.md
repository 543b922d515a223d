# longrun-4: a slow restore or import was taken for a stalled one

**Found by** a model that ran long jobs. It saw the first cause on processes, and the second by reading. The third was found by reading during the fix.

**How it showed.** Under `--server-rate 1MiB/s`, a restore of 382 MiB into 30 shards exited 75 after 120 s at each repetition, with nothing loaded and no cause named.

**Causes.**

1. A load advanced only when a whole table file was accepted. The files that a server fetches share its rate, so none ended in time, and the failure discarded them all.
2. The same held for a source that needs long for one file. The timeouts of a build also began at 20 s again for every file.
3. A command that serves an import had up to 4 MiB for each server on its link, and each read a timeout of 10 s. A read that was unanswered after 1 s was requested again.

**Fix.** A shard's report says whether the server of a build has read from the source, or a member has received bytes, since the previous report. It uses the field that did so for rebuilds, so an earlier coordinator follows it too. The report also names the build or transfer, and the rate. A fault of any shard is shown in preference to that.
A build's timeout is at least twice the duration of the shard's latest build. The polls of a command begin with 8 KiB, and grow while answers take under 1 s.

Counting every byte would keep a job alive whose source always fails midway. So only the first ten attempts at a file count, and a fetch that a member repeats counts only beyond its earlier bytes.

**Rejected.** A count of bytes in the report, compared by the coordinator: a new leader cannot tell its first report from an advance, and a count falls with every restart of a transfer.

Counting only the rows of each build failed on processes. Over a link of 1.2 Mbit/s, the import of 17 MiB still exited 75, so the bytes from a command count too.

**Tests.** `SlowLoadTest` and `CommandFilesTest`.

The restore above now exits 0 after 415 s. The import, on which 0.7.0 exits 75, ends after 295 s. Its 13 MiB need about 95 s on that link: the builds that time out before the timeout has doubled far enough are repeated.

**Cost.** A job whose attempts each fail midway ends up to ten attempts later. The polls of an import reach their full size after each server has read 8 MiB.
