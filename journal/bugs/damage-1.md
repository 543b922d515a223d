# damage-1: A missing `CURRENT` made a node delete its table files

**Found by.** A model testing damaged stores on real processes.

**How it showed.** With one replica and no `state/CURRENT`, the first start exited 1, and the second deleted all 2 MB of intact table files.

**Cause.** RocksDB creates a database where it finds no `CURRENT`, and deletes the table files that the new manifest does not name.

**Fix.** Each file of the stores was considered as missing, emptied and truncated.

| File | Before | Now |
|---|---|---|
| `CURRENT` missing | As above | Corruption, if there are table files. Without any it is an interrupted creation. |
| `CURRENT` or the manifest emptied, the manifest missing | Corruption | Unchanged, and now tested |
| The manifest truncated | RocksDB opens an older state and deletes the later files. Only then does the node compare the state with its log, and exit. | `StartupLinks` keeps hard links until the start has accepted the state. |
| The newest log segment missing or emptied | A crash before its first sync. By reading, if the only segment was emptied, all groups counted as removed and their rows were deleted. | Corruption: `SyncMarker` names the end of that first sync. |
| An older segment or a table file missing | Corruption | Unchanged |

**Rejected.** Taking every empty newest segment for corruption: a crash leaves one. Opening the state read-only before each start: the comparison with the log belongs to the Raft host, which needs the writable store.

**Cost.** One rename for each segment, and one link and unlink for each table file at a start. Neither was timed.

**On real processes.** A server with one replica was started twice after each of its files was removed, emptied or cut to half, 34 cases in all. No start deleted a table file, and all but one either exited 1 or served
every row that was read.

**Limit.** That one is a newest segment that is cut behind its first sync, which still looks like a torn write. To a group of three it is an old disk. A single replica lost the writes in the removed half. That was [damage-2](damage-2.md).

**Tests.** `ReplacedStoresTest.missingFileIsCorruptionAtEveryStart`, `emptiedFileIsCorruptionAtEveryStart`, `missingNewestSegmentBehindAnIntactOneIsCorruption` and
`tableFilesSurviveAStartOnATruncatedManifest`. Four tests of `SegmentedLogStoreTest` tear a first sync after it has ended, and now delete the marker, which such a crash never leaves.
