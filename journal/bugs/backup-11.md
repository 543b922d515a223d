# backup-11: values with 16 foreign bytes after a restore of volume snapshots

**Found by** a model testing backups, on real processes.

**How it showed.** The coordinators' snapshots preceded the cluster's first repository backup, and the servers' followed it.
After the restore and one more restart, all 1,000 rows were served with their version and marker appended.

**Cause.** A shard stored its marker only in its last directive, and a directive of the rolled-back coordinator had none.
With a lower version instead, a restarted replica stamped other bytes than its peers. A second marker, or a move to a shard without the first, had the same effect as none.

**Fix.** The checkpoint keeps the highest version and every marker, and both travel with a move.
A shard that has already lost its marker under 0.5.0 does not get it back.
[shard-history.md](../decisions/shard-history.md) has the design, the wrong guesses and the cost.

**Tests.** `RowVersionsTest.directiveOfARolledBackCoordinatorLowersNoVersionAcrossARestart` and `markersAndTheVersionTravelWithTheRows`.
