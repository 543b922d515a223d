# Check of histories and volume restores, by a model that did not write them

## Method

Real processes on one machine, mostly 3 coordinators, 4 servers and 4 shards. One writer for each server, also for each server of a discarded history, wrote unique keys throughout (`regressions/volume_drill.py`).
A copy of a paused process's directory stood in for a snapshot, each at another moment. After a restore, every write acknowledged before the window or in the new history had to be there, and none from between the two.
Orders of copies and starts were seeded. Three of the rounds are kept as `guarantees/volume_restore_faults.py`.

## Restores

55 commands began a history and exited 0, 10 of them with `--unmarked`. Eight chains of them ended with a backup, which a second cluster restored with all checked rows.

| Fault | Result |
|---|---|
| The command forgotten, repeated, run three times at once, or killed with some or all nodes at three stages | Held, with markers |
| `--unmarked` beside paused, slow or restarting servers | **[Two histories acknowledged writes](../bugs/unmarked-restore-splits-the-servers.md).** Fixed |
| Later servers and coordinators start first, and an id is used again; marked and unmarked | Held |
| Later nodes keep running | Refused with exit 3. Later coordinators with a quorum spoil the volumes, which must be put back |
| Later servers are paused during the command | **[They went on serving](../bugs/later-servers-outlive-a-restore.md).** Fixed |
| Only the servers, only the coordinators, or all but one coordinator restored; the first two also after a complete restore | Nothing served old rows. The documented remedies worked |
| A node dead, emptied, killed or shut down in the window; a truncated marker; a volume of another night | Held |
| A node that starts after later moves and windows, at a cold start, or after its removal | Held |
| The same volumes twice, beside stopped or running nodes of the first restore | Held |
| A job, a backup or `node add` in the window | Held; the last makes the start exit 3 |
| A power cut in the window; all coordinators' disks lost in it | No write lost. After a power cut the command needs every coordinator, as any cold start does |
| One coordinator; five coordinators with five replicas | Held |
| A killed cluster of 0.6.2 upgraded under load, and its snapshots restored with `--unmarked` | Held. The upgrade tests had no data directory 7, and now have `format-7-moves.zip` |

In the simulator, a power cut 1 s after a restore that a marked node had missed left that node and its peers waiting for each other. Repeating the command ends it. Letting the node follow an unverified coordinator
would too, but a leftover of an earlier restore could then take over the volumes of the next.

## Bootstrap and verification

| Case | Result |
|---|---|
| A second `--bootstrap` in 12 mixes of empty, used and absent nodes | A row was reported absent only when all six nodes were empty |
| A founder killed at creation (3 runs) or at `shard add` under a hold (3 and 5 replicas) | The shards formed |
| Cold starts, one with a coordinator that had missed two additions | No write lost |
| A clone restored on other ports beside its original | Neither saw the other's writes. Its nodes were not given the original's addresses |
| A Java client across cold starts, both kinds of restore, and `recover --coordinators` | It went on after cold starts, and otherwise ended with `HISTORY_CHANGED` |

**One member's word.** Unmarked volumes were restored, a server that had been dead at the snapshots kept its later disk, and the later nodes were started, against the manual. With the later nodes first, their coordinators took over,
and `--unmarked` then exited 0 on the discarded rows. With the restored nodes first, a rollback was logged, and both sets of servers acknowledged writes. I expected an introduction by a majority to prevent this. By reading, it would not: the
kept server is a member, so it is verified, and then verifies the later nodes. The disks also equal those of a cluster in which the others came back with old disks. It stays a limit of volumes without markers, which the manual had understated.

Not tested: TLS, a full disk in the window, hundreds of servers, and snapshots of a real volume manager.

## Unexplained

`guarantees/volume_restore.py` failed once in a full test run that overloaded the machine. The command had exited 0, and then reads of the two shards with three restored replicas returned `UNAVAILABLE` ("no reachable leader").
A RESP request waits 1.8 s, and the case reads once, so an election after the third replica's return would explain it. A lasting outage is not ruled out. Eight more restores of that case passed, and the case now makes up to five attempts of a read that is `UNAVAILABLE`, so it still fails on a lasting outage and on the first wrong value.

Before 0.8.0, a model tried again with single reads. It ran 200 simulated restores with writes and pauses between the snapshots, in half of which a third replica started up to 1.5 s after the reply, and eight on real processes of 0.7.0 and 0.8.0 on a busy machine. No read failed, so the cause remains unknown.

No wait of the command can exclude the symptom. Take any run in which it exits 0, and continue it in two ways: in one, the servers stall for 2 s just after their last message to it. The command exits 0 in both, and in that one a RESP read fails after its 1.8 s.
The manual therefore says what exit code 0 means.
