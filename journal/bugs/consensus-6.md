# consensus-6: `recover --trust-disks` deleted the only copies of acknowledged writes

**Found by.** A model testing consensus and storage on real processes.

**How it showed.** Two servers got one `EIO` each while the third lagged. `status` called their disks empty, and the command that it named lost 1,000 rows and deleted both intact `damaged/`.

**Cause.** Recovery knew nothing of `damaged/`, and a replica that was only trusted counted as an intact copy.

**Fix.** `status` names `damaged/` and its committed entries. The command is refused while no running replica has those, and otherwise the stores are renamed, never deleted. A node takes back stores that are readable again, so this case needs no operator. See [the design](../decisions/store-replacement.md#what-damaged-stores-prove).

**What failed.** Marking only the node that got the command missed a damaged peer that then recovered by itself.

**Cost.** While a node waits with empty logs, it reads `damaged/` every 15 s, up to the first damage.

**Tests.** `KeptStoresTest.storesThatAreReadableAgainAreTakenBackInsteadOfATrustedOldLog` and `trustKeepsTheDamagedStoresOfEveryMissingNode`, `StoreReplacementTest.recoverRefusesToDropTheWritesInDamagedStoresWhichReturnOnceReadable`, and the race `trust-deletes-kept-stores`.
