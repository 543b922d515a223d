# Check of rolling upgrades and of the parallel CI in 0.7.0

A model that wrote neither followed `docs/operating/upgrades.md` on real processes with TLS and three zones. The second release had the three edits of
`NextRelease`. Two RESP clients wrote and read new keys, half of them gated, and every acknowledged row was read at the end. A gated row had to show
the old behaviour before the finalization began, and the new one after it returned. Each scenario ran once, from a script that is not in the repository.

| Scenario | Rows at the last check | What happened |
|---|---|---|
| Six servers, zone by zone: forward, back and forward, beside 31 reshards, most with a stop, and three backups | 10,423 | A leader that was killed before it logged the finalization made that exit 3. The run did not finalize. |
| The leader killed as its directory reached version 9, beside a reshard of 28 MiB | 2,549 | Exit 0. The reshard committed, and an incremental backup followed one from before. |
| Finalize beside a paused server, an added one that was absent or old, and one that was rolled back during the command | 8,325 | Exit 3 each time. An old release that was added after the finalization was refused. |
| `recover --coordinators` before and after the finalization, and coordinators on disks from before it | 7,228 | The recovery kept versions 8 and 9. The lost finalization showed in `upgrade status`, and was repeated. |
| `restore --volumes` from before the finalization, with the old, the new and mixed releases; then one such volume in a finalized cluster | 1,322 | Version 8 came back each time. The single volume reached 9. |

No request got an error reply, no row was wrong, and the scrubs reported no damage. Clients reconnected 32 times in all, because their own server was stopped.

`node can-restart --zone` and `--host` exited 3 in all 8 trials beside a paused or killed server or coordinator of another zone.

## Findings

- [A shard logged an unknown enum value](../bugs/unknown-enum-value.md). Fixed.
- Empty coordinators of the old release, in a finalized cluster, say only that no server has a history, and `status` asks to start the running servers.
  The manual now names that cause. The messages are unchanged.

## CI

A full run had a report for each of the 322 test classes in the source, none of them empty, and no skipped test among 3,134. Every step of 0.6.2's
`scripts/test` has a stage: the format, lint, the modules with the model searches, the archive, the black box's unit tests and the regressions. In that run failures of
lint, the archive, the regressions and four modules each were reported, and the exit code was 1.

| Changed test | Verdict |
|---|---|
| `SeedsTest` | It runs as many seeds. They are fixed now, so only campaigns find new schedules. |
| `SecureClusterTest` | Only the setup changed. |
| `ReleasedCluster` | No assertion changed. The file's ports now differ from those in the fixture's log, which the manual allows. |

## Not checked

- Whether the reshards' copies travelled as table files. Their chunks were large enough, about 3 MiB.
- A backup's upload in progress at the finalization, and a restore of these backups.
- A zone's restart during replica moves, or with five coordinators.
- The coordinator's log has no general check of enum values in messages of nodes.
- The model searches that other changes replaced (`creation.pml`, `joiners.pml`) were not compared with their successors.
