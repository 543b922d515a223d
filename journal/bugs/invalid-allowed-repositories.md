# An invalid cluster file lifted `allowed_repositories`

- **Found by** a model that read the check, and reproduced it on real processes.
- **How it showed.** The list was added to the file of a running node, as the upgrade from 0.6.2 prescribes, and refused a location. After a later edit with a misspelled key, a backup to that location exited 0.
- **Cause.** The check used `ClusterFile.reloadFile`, which falls back to the file as of the node's start. That suits the search for coordinators, but the earlier list may be wider, or absent.
- **Fix.** The check fails while the file is missing or invalid, and names the file's error. On a server that is an ordinary failure, so other replicas upload.

| Rejected | Why |
|---|---|
| Remember the last valid file | A node reads it only at an access, so it may never have seen the stricter list. |
| Reject the backup | One invalid file among 400 servers would stop the nightly backups. |

- **Cost.** A server whose cluster file has become unreadable uploads and loads nothing, even if no file has a list.
- **Tests.** `RepositoryLocationTest.invalidClusterFileDoesNotLiftTheAllowedRepositories` and `routeRefusesEveryRepositoryWhileTheClusterFileIsInvalid`.
