# reports-5: A missing MANIFEST ended the node at every start

**Found by.** A second model, testing on real processes.

**How it showed.** Exit 1 at every start.

**Cause.** That of [consensus-4](consensus-4.md).

**Fix.** The same.

**Tests.** `ReplacedStoresTest.missingManifestIsCorruption`.
