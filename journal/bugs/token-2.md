# token-2: 0.6.1 opened and misread a newer data directory

- **Found by** a model testing the fix of [console-1](console-1.md), which caused it, before any release. After a return to 0.6.1, a finished restore was unfinished, and the shards refused clients.
- **Cause.** The fix added a field to a logged command. That is additive for protobuf, but an earlier release ignores it and reaches another state. The same holds for the record of a [discarded coordinator](suspend-1.md).
- **Fix.** The data directory is at version 7, which earlier releases refuse.
- **Not done.** Raising the peer protocol's version would also refuse a mixed cluster, but with it every Java client of 0.6.0 and 0.6.1. The changelog's steps stop every node.
- **Cost.** The way back is a backup.
- **Tests.** `DataDirectoryTest`, and the upgrade from a killed cluster of version 6 in `UpgradeTest`.
