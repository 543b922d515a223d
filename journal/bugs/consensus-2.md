# consensus-2: A survivor with `damaged/` deadlocked its group beside a dead voter

**Found by.** A model testing consensus and storage on real processes.

**How it showed.** A shard, or the coordinator group, stayed unavailable with two of three nodes up, also after `recover --trust-disks`.

**Cause.** The damaged node took no snapshot until its peer had applied its log, which needed that node's acknowledgement.

**Fix.** It advances its log to an offer and acknowledges entries. Only the fetching of rows waits for the deletion. See [the design](../decisions/store-replacement.md#advancing-the-log-without-the-rows).

**Cost.** Its log grows beside `damaged/`, up to the backlog limit.

**Tests.** `KeptStoresTest.survivorWithKeptStoresRecoversBesideARevokedVoter`, and the race `kept-stores-block-log`. The simulator's corrupt disks now replace their own stores.
