# nights-1: `hold-while` accepted volume snapshots from both sides of a restore's end

- **Found by** a model testing nightly operations. The servers were snapshotted during a restore, and the coordinator after it. `hold-while` exited 0, and on those volumes 1,972 of 4,000 rows were "not found".
- **Cause.** `snapshot` and `backup` check the restore record, but `hold-while` compared only the membership.
- **Fix.** It refuses to run its command during an unfinished restore, which also spares the previous snapshots, and exits 3 if the restore version has changed afterwards.
- **Cost.** `hold-while -- shardfence restore` exits 3. A restore needs no hold.
- **Test.** `RestoreSafetyTest.holdWhileFailsBesideARestore`.
