# replicas-6: one changed bit in the identity file kept a server out of its cluster

**Found by** a model that tested replication and storage.

**How it showed.** With one bit of `history_id` flipped, the server ran, reported no damage, and refused every peer as a member of another history.

**Cause.** The file had no checksum. A flip of `format_version` between 8 and 9 would have passed too.

**Fix.** The file begins with a checksum, and has a copy, `identity.copy`. A start repairs a damaged, unreadable or missing one from the other, and stops with both names if neither is valid.
0.7.0 ignores the line and the copy, so no gate is needed. A file without a checksum is taken as that release's, and replaces the copy.

| Other option | Why not |
|---|---|
| Only a checksum | The node would stop until an operator empties the directory, and a sole replica would be lost. |
| Take the history id from the stored topology | The identity is saved before the topology, so the two may rightly differ. It has the format too. |
| Replace the stores, as for other damage | A rebuild of the whole server for 200 bytes, and the history id would still be unknown. |

**Tests.** In `DataDirectoryTest`: a flip and a truncation at every offset, damage of both files, and a rollback. They fail without the fix.

**Changed tests.** Those that edit the file to imitate another release remove the checksum, and those that need an unusable identity delete the copy too.

**Cost.** A second small file is synced when the history or the format changes.
