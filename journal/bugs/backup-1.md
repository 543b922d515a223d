# backup-1: one closed S3 connection made a prune delete every backup

**Found by** a model testing backups, on real processes.

**How it showed.** A listing's connection closed after its headers. `backup prune` deleted all 21 data objects, and exited 0. The same fault gave a new backup
the sequence number 1, made an older backup the newest, and made `verify` call an intact file truncated.

**Cause.** `HttpURLConnection` reports an early end of the body as EOF, and the SDK parses an empty body as an empty listing. The prune trusted only its second
listing.

**Fix.** `ResponseCheck` makes the SDK repeat a request whose body differs from its `Content-Length`, or whose listing neither ends nor continues. A prune keeps
what either listing needs, and requires the kept backups in the second. See [repository-evidence.md](../decisions/repository-evidence.md).

**Tests.** `S3StoreTest` truncates each response in turn. `RepositoryFaultTest` fails each store call in turn. On real processes all four effects showed with
0.5.0, and none with the fix.

**Cost.** Each response is buffered once more.
