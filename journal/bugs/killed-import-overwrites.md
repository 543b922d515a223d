# The job of a killed import replaced the rows of the next import

Found in 0.7.0 before its release, by asking what a job still does when its command is gone.

## The fault

SIGKILL leaves an import's job active. The servers can read no more rows, but they commit the segments that they have staged: up to three for each shard, and a merge of those can take minutes.
A second import found its job refused, sent ordinary writes and exited 0. With `--overwrite`, the first job then replaced them.

On three servers with one shard of 3,000 rows, `import --overwrite` of 1.5 million rows was killed once all were staged. A second import of newer values for 5,000 of the keys exited 0.
When the first job had committed, 4,301 of them had the older value.

## Options

| Option | Verdict |
|---|---|
| Refuse an import beside an active import's job | It breaks scripts that run several imports at once. |
| Abort the earlier job | Its command may be alive. |
| Wait for the earlier job | Chosen first, for an input of at least 16 MiB, which asks the coordinator anyway. A killed command's job ends by its stall timeout, and the notice names the `abort` that ends it sooner. Large imports that start during a job now wait for it. |
| Wait with every input | A small import needs no coordinator, and repairs a few rows; it would wait for hours behind a live job. |
| Commit a segment only while the command holds a lease | A lease needs a clock, and leaves its duration as a window. |
| Let a later write prevail over the staged row | It needs records of deletes, and is not linearizable: an `INCR` would have read the value from before an import that then exits 0. |
| **Probe the command before each commit entry** | Chosen in the end. The leader sends a read of no bytes through the command's polls, and proposes in the turn of the answer. An entry is then as old as an ordinary write in flight. It costs a round trip for each segment, or each 256 KiB of a merge, and the command must reach every leader. The wait stays, since a job is faster than the ordinary writes that a refusal causes. |

`ImportJobTest.waitsForTheJobOfAKilledImport` covers the wait, and `RestoreSeedsTest.jobOfAKilledImportWritesNoRow` the probe. The cost of the probe was not timed.

A job that fails by its timeout does not wait until every shard has its last directive. A shard that regains its quorum could commit a prepared segment before that directive arrives, but not once the command has exited.

A later reader suspected that a small import, which does not wait, could still be overwritten, because a comment in `FileImport` gave the reason from before the probe. In one run on 0.8.0, an import of 600,000 rows was killed
after its first commit. A small import then wrote 5,000 of the keys while that job was active, and all kept their values when the job had failed.
