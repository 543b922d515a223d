# leads-10: a replayed `node add` put a removed node back into the cluster file

**Found by** a model, on real processes.

**How it showed.** The file listed the removed id again, and a successor never joined. With default ports the identical command got `id_conflict` instead.

**Cause.** A replay was applied to the file like a first attempt, and its defaults were computed from a file that had changed.

**Fix.** After a replay the entry is added only if its id is still a member. A command whose `--id` is recorded takes its omitted options from the audit record.

**Tests.** `MembershipCommandsTest.removedNodeNeitherReturnsByAReplayNorPassesAnythingToItsSuccessor`.

**Cost.** One more query with `--id`. A retry reads the audit log as far as its record.
