# archive-9: one damaged manifest hid every backup

**Found by** a model testing the operator's data tools.

**Cause.** The first damage ended `backup list`.

**Fix.** It lists the others, names the damage and exits 3.

**Test.** `RepositoryBackupTest`.

**Cost.** None.
