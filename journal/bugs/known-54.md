# known-54: the pin of a restore whose command was closed stayed

**Found by** a model that tested restores on processes.

**How it showed.** The job committed without its command, and every prune kept that backup until somebody repeated the command.

**Cause.** Only the command deleted the pin.

**Fix.** From cluster version 9, the job has a server release the pin between its commit and its end. Up to five servers try once each, and the job succeeds even if none can.
The pin also told a repeated command that no command had reported the end, so that it meant the same backup and not a newer one. The server therefore leaves `data/BACKUP/restored-ID`, which says the same and protects nothing. The command deletes that file, or else the prune of the backup.

**Tests.** `RestorePinReleaseTest` and `RestoreEndRecordsTest`.

**Cost.** One task and three requests to the repository, after the fence has been lifted.

**What remains.** The command must still delete the pin if the servers cannot write to the repository, and the pins from before a recovery of the coordinators.
