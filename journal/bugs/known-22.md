# known-22: a restore of volumes brings back removed users

**Found by** a model that turned the project's recorded faults into tests.

**How it showed.** `resp.password` was retired after the snapshots. After `restore --volumes` it was valid again, as a removed user or a rotated password would be. If the snapshots were older than the first change of users,
the HTTP reply listed no users. Only the command line added the four credential files.

## The list is fixed

**Cause.** `VolumeActions.beginHistory` listed users only if a table existed, because the state machine does not know whether the cluster has credentials.

**Fix.** The command's caller shows that. Without a table, only a credential file can authenticate a caller, and the caller then begins with that file's name. From cluster version 9 the logged outcome has the list, so every reply has it, also one that is forwarded or read by its id.

**Test.** `VolumeMarkerTest.credentialFileThatWasRetiredAfterTheSnapshotsIsListedAsValidAgain`.

## No node can know of the removal

Take two runs with the same snapshots. In one, the admin U is removed afterwards, and in the other nothing happens. Then every node stops and gets its snapshot back, with the cluster file of that time, and U asks for the restore.
Every node has the same bytes and receives the same messages in both runs, so it gives the same answer. In the second run it must accept U, who may be the only admin. So it accepts U in the first.

The argument leaves two kinds of design, and neither was built:

- State outside the volumes, such as a later backup or an external directory of users. A restore of volumes is the procedure for when nothing else is left, and the last removal may be newer than any such copy.
- Disabling every user but the caller until an admin confirms it. That admin needs the same knowledge as one who reads the list and removes users, and the caller may itself be a removed user. Every restore would lock out all clients.

So the README lists this among the faults that no system can prevent. Repeat each later removal and rotation before clients can connect.
