# late-task-warning: servers warned of a copy of the repository that did not exist

**Found by** a model [testing at the limits](../decisions/check-0.8-limits.md), and in 5 of 9 runs of the recorder.

**How it showed.** Servers that shared one directory logged that it "lacks a file that the command has written; does this server see a copy?".

**Cause,** by reading. A job's cleanup deletes its marker. A task can begin after that if a former leader has sent it, or if it was repeated on a second server because the first was slow. A server cannot tell that from a copy.
A first guess was that each new leader repeats the cleanup, but only the leader that ends a job runs it.

**Fix.** The server logs a missing marker as information, with both causes. The failure that it returns is unchanged, so a running job still names the server that sees a copy.

**Test.** None, because only the log changes. Eight backups under a step-down every second did not reproduce the warning.
