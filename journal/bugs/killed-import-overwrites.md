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
| Wait for the earlier job | Chosen for an input of at least 16 MiB, which asks the coordinator anyway. A killed command's job ends by its stall timeout, and the notice names the `abort` that ends it sooner. Large imports that start during a job now wait for it. |
| Wait with every input | A small import needs no coordinator, and repairs a few rows; it would wait for hours behind a live job. |
| Commit a segment only while the command holds a lease | Not built. It would also protect small imports and the writes of users. |

`ImportJobTest.waitsForTheJobOfAKilledImport` covers the wait.

## What stays

A small import or a user's write that follows the SIGKILL can still be replaced while `jobs` shows the job as running. The manual says to abort the job first.
A job that fails by its timeout, unlike an abort, does not wait until every shard has its last directive. A shard that regains its quorum might commit a prepared segment before that directive arrives; this was read, not reproduced.
