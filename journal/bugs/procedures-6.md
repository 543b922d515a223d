# procedures-6: A restore that was resumed after `recover --coordinators` left its backup pinned

- **Found by** a model testing the operator's tools.
- **How it showed.** The restore exited 0, and every later prune kept its backup "for an unfinished restore".
- **Cause.** A pin is named after the cluster's history, so that a clone does not delete its original's. A recovery begins a new history in the same cluster.
- **Fix.** A status with a restore lists the ancestors from which only recoveries lead to the present history. The end or discard of a restore deletes its pins of those too.
- **Rejected.** The parent in the coordinators' log would miss two recoveries in a row. Only the nodes know the other ancestors.
- **Tests.** `RepeatedRestoreTest.pinFromBeforeTwoRecoveriesOfTheCoordinatorsIsDeleted`.
- **What remains.** After `restore --volumes` the earlier pin stays, and `backup prune` reports it, because the original may still be running that restore.
