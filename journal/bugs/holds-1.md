# holds-1: a signal to the process group released the hold while a tool ran

- **Found by** a model testing holds. A script waited for a tool in another session. SIGTERM to the group ended the script, and the tool wrote its snapshot after the release.
- **Cause.** The script died before `hold-while` saw its own signal. By then the tool was an orphan in another session, which counted as a daemon at once.
- **Fix.** An orphan becomes a daemon only once two scans, at least 1 s apart and with no interrupt between them, have seen it in another session. Until then it is awaited, and ended on a signal.
- **Rejected.** Recording the script's descendants at each scan misses a tool that starts between two scans. The inverse errs towards ending a process.
- **Cost.** A script that leaves a new daemon keeps the hold up to 1 s longer, and a signal ends a daemon that detached within the last 2 s. The JVM must deliver its signal within 1 s.
- **Test.** `ProcessTreeTest.interruptEndsAToolInAnotherSessionThatHasJustLostItsParent`.
