# A backup uploaded unconfirmed pages, and exited 0

If no second replica answered, a page was uploaded on one replica's word, and only the server's log said so. That happened also while both others were alive: they had restarted since the cut, were silent for 10 s,
or had been silent once within the last minute. A row that the uploader lacked was then missing from the backup.

Now a page needs a confirmation unless the replica sees no other live voter, and the coordinator sees no other live replica either. The second condition excludes an uploader that is only cut off from its peers.
Otherwise the upload fails, and the job takes a new cut. The part, the manifest, the increments on it and the command's result list the shard as unconfirmed.

A backup to files has no coordinator in its path, so there the replica's view decides, and the result lists the shard too.

Tests: `RepositoryJobTest.backupFailsIfLiveReplicasConfirmNoPage` and `shardsWithOneLiveReplicaAreUploadedAndNamedInTheResult`, `BackupConfirmationTest.pageIsRefusedWhileTheOnlyLiveConfirmerIsSilent`.
The last has the scenario of a test that expected the download to succeed.
