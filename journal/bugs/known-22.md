# known-22: a restore of volumes brings back removed users

**Found by** a model that turned the project's recorded faults into tests.

**Open.**

**How it shows.** `resp.password` is retired after the snapshots. After `restore --volumes` it is valid again, as a removed user or a rotated password would be. If the snapshots are older than the first change of users,
the command's outcome lists no users. The command line adds the four credential files, and the HTTP reply does not.

**Cause.** The user table is on the volumes, and the restore replaces every copy that has the removal. `VolumeActions.beginHistory` lists users only if a table exists, because the state machine does not know whether the cluster has credentials.

**Proposed fix.** No node can know of the removal, so the restore would have to take the later table as an input, or disable all users but its caller until an admin confirms them. For the list, the HTTP handler
could add the files as `VolumeRestoreOptions.addFileUsers` does, but a reply that is forwarded or read by its id needs the same.

**Way out.** Run `user list` after the restore and before clients can connect, and repeat each later removal and rotation.

**Test.** `VolumeMarkerTest.credentialFileThatWasRetiredAfterTheSnapshotsStaysRetiredAndValidUsersAreListed`. Both assertions are expected to fail: the file is valid, and the list is empty.
