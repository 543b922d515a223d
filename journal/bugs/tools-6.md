# tools-6: commands exited 0 although their output was lost

**Found by** a model testing the operator's tools.

**How it showed.** `audit --json` into a full disk left an empty file.

**Cause.** `PrintWriter` swallows errors.

**Fix.** `Main` exits 1 if standard output failed, unless that is a pipe, whose reader may stop early.

**Test.** `OperatorCommandsTest.outputIntoAFullDiskGivesExitCode1`.
