# jobs-8: a hung mount in allowed_repositories prevented backups to the entries after it

**Found by** a model testing jobs.

**How it showed.** With `[OLD, NEW]` and OLD hung, a backup to NEW exited 75, and its message named NEW.

**Cause.** The check resolved the links of each entry in turn, without a timeout. It precedes every task and upload, so by reading a repository's own hung mount also blocked those for ever, and each attempt left a thread behind.

**Fix.** The entries that match without a link are resolved first. `LinkResolver` gives each path a minute, names it in the failure, and shares a call that hangs among later callers.

**Tests.** `HungMountTest`.

**Cost.** A repository that only a link in an entry allows waits a minute, once, for an earlier entry that hangs.
