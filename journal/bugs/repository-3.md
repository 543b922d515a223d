# repository-3: a corrupt manifest of an older backup to keep blocked every prune

- **Found by** a model that attacked the fix of [backups-4](backups-4.md). Release 0.7.0 has it too.
- **How it showed.** Each prune exited 3 until that backup expired, and `--delete` refused it as a backup to keep.
- **Cause.** `PruneSelection` and `Pruner` read every retained manifest, and passed the failure on.
- **Fix.** Unless it is the newest, such a backup counts as not intact: it stays, with a substitute and a warning. Its layers are unknown, so the files of all earlier backups stay too, and a good copy of the manifest repairs it. `--delete` may name it, and the `--keep` options then select among the others. A manifest that has vanished still fails the prune, because that shows a concurrent one.
- **Tests.** `CorruptManifestTest`. Four of its five tests fail without the fix, and the fifth requires the refusal for the newest backup.
- **Cost.** The files of earlier backups are freed only once that backup expires or is deleted.
