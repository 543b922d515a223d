# leads-4: a briefly absent mount made a prune delete every backup

**Found by** a model testing backups, on real processes.

**How it showed.** The repository was unmounted between two listings of a prune, which emptied `data/` and exited 0.

**Cause.** A missing directory was an empty listing.

**Fix.** `CheckedStore` accepts an absence only if the parent's listing lacks the name while the repository's header is in place. See
[repository-evidence.md](../decisions/repository-evidence.md).

**Tests.** `RepositoryFaultTest`, with its four `UNMOUNT` faults at each store call.

**Cost.** One read of the header for each listing, write and deletion.
