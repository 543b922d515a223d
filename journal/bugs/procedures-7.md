# procedures-7: `upgrade status` denied a rollback while the only upgraded node was down

**Found by** a model running the first rolling upgrade from the real 0.7.0. The status was `finalized` without a rollback, although nothing was finalized and the old release then started. With no upgraded node at all, `upgrade finalize` exited 0.

**Cause.** The leader derives the target version from the nodes that it hears. In both cases it runs the earlier release itself, and cannot know of a later one.

**Fix.** Only the new command line knows, so it corrects both replies: a silent node in a cluster below its own version means `in_progress`, and a finalization that stays below its version exits 3. The HTTP route of an old leader cannot change.

**Test.** `UpgradeCommandTest`.
