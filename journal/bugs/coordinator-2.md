# coordinator-2: `hold-while` released its hold while a snapshot tool ran

**Found by** a model testing the coordinator.

**How it showed.** On SIGTERM the script's shell died at once. Its tool handled the signal, and wrote its snapshot 25 s after the release.

**Cause.** Only the direct child was awaited and killed.

**Fix.** `ProcessTree` makes the command a child subreaper, so orphans stay its children. It sends all of them SIGTERM, then SIGKILL, and returns once none is left. The same mistake was in the normal exit: a script that started a tool with `&` ended before it. That is now awaited. An orphan in a session of its own is a daemon, such as an ssh control master or a node that the script restarted, and is neither awaited nor ended.

**Rejected.** A list of descendants misses orphans. A new session through `setsid` would take the terminal from ssh and sudo prompts.

**Cost.** A background process that never exits keeps the hold; a notice names it.

**Test.** `ProcessTreeTest`.
