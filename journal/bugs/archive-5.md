# archive-5: a backup went to the local disk while the other mounts hung

**Found by** a model testing the operator's data tools.

**Cause.** A hung or failed probe was only a warning.

**Fix.** A first backup exits 75 unless every server that answers opens the repository.

**Test.** `RepositoryMountTest`.

**Cost.** One hung mount blocks a first backup. An unreachable server is still only a warning.
