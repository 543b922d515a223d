# closing-1: `export` reported a recreation that had not happened

- **Found by** a model testing the fix of [outlive-1](outlive-1.md), which caused it, before any release. A model reviewing the tests saw the same race by reading.
- **How it showed.** After a new bootstrap of the only coordinator, 3 of 18 runs of `export` and `salvage` exited 75 with "created again".
- **Cause.** The servers keep the old creation id, and the check took the first answer of any node. A server is asked once the coordinator has been silent for 50 ms.
- **Fix.** The check compares the leader's ids, if a leader answers both times. Only otherwise does it compare those of any node.
- **Wrong step.** `EmptiedShardTest` first got retries for this failure. They are gone again.
- **Cost.** One more query.
- **Test.** `HistoryCheckTest.serverOfAFormerCreationNeitherCausesNorHidesAFailure`.
