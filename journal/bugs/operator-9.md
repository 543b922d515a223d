# operator-9: `recover --trust-disks` reported groups that could not resume

**Found by.** A model testing the operator's procedures.

**How it showed.** With three empty disks it printed "Recovered 9 replicas" and exited 0.

**Cause.** The reply listed the waiting replicas before the trust, which returned nothing.

**Fix.** A replica is trusted only if a quorum runs and some log is known. The others are `refused_groups`, and the command exits 3.

**Cost.** A lone survivor is no longer trusted in advance; repeat the command once a quorum runs.

**Tests.** `KeptStoresTest.trustIsRefusedWhereItCannotResumeTheGroup`, and the exit code in `StoreReplacementTest`.
