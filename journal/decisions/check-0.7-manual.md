# A newcomer's trial of the 0.7.0 manual

## Problem

The manual had just been cut from 79,000 words to 35,000. Its writer had not run the procedures for volume snapshots, salvage and the replacement of the CA, and had only spot-checked its numbers.

## Method

A model that had not seen the product acted as an engineer on call. No person took part. In part 1 it had only the README, `docs/` and `--help`, and ran real processes from the archive of `scripts/package`:
five servers and five coordinators on five loopback addresses in three zones, with credentials and Prometheus. In part 2 it read the source and the pages of 271f1cb5.

The nodes were started by hand, so the systemd steps and cron itself were not run. There was no S3 repository and no load, and the cluster had 3,001 rows. A volume snapshot was a copy of a data directory whose process was paused.

## Part 1

| Procedure | What was made to go wrong | Result |
|---|---|---|
| Tutorial | Nothing | As printed |
| Deployment, users, rolling restart | One server started late | Worked. `status` named the server, but also `recover --lost-nodes`. |
| Nightly script and schedule | Nothing | **Both exited 2 as printed**, because the cluster of `init` needs a key. With `--key-file` the schedule exited 75 until the servers were restarted with the key. |
| Restore into a new cluster | No key; a wrong path | Exit 2 and 3 with the cause. Then an export equalled that of the original. |
| `ShardUnavailable`, `StopDrainStuck` | Two servers killed | Both fired, and starting the servers ended them. |
| `BackupScheduleFailing`, `NoCoordinatorLeader` | Servers without the key; three coordinators killed | Both were seen pending, and repaired before they fired. The first one's runbook had the wrong remedy. |
| Replacement of the CA | A node down; `--add-ca` twice; step 3 before step 2; a certificate whose CA was not copied | Exit 75, 0, 2 and 3. The nodes kept their earlier files, and `health` passed. |
| Volume snapshots | A wrong script name, a failing script, SIGINT, SIGKILL; a server down during the restore | The first three released the hold. After SIGKILL `status` showed the command. The restore had the write from before the snapshots, and neither later change. |
| Salvage | A wrong shard; three servers down; an existing file | Exit 2, 3 and 2. With all servers up, the 50 files equalled an export, also after their import into a new cluster. |
| Variants of the cluster, hosts, keys and import files (27, 11, 12, 17) | Other encodings, line ends, spacing and the like | No misread and no crash. Nine were rejected with their cause. Keys with trailing spaces are other keys, and were counted as missing. Empty keys and import files select no row. |

No wrong answer and no lost row was seen.

### What a stop promises, as understood from the manual

A stop is one entry of the coordinators' log. From its application on, no move opens or commits, and the uncommitted ones are aborted. The answer is OK once both shards of every earlier commit have applied it, and most witness shards have logged the stop.
It is retryable if that has not happened in time; the hold may then exist, and the same id asks again. A new leader needs no handover, because the hold, its wait and its outcome are in the replicated state, and a late commit is refused when it is applied.
"Broken" was defined nowhere, and was guessed to mean that someone else has released the hold.

`HoldActions` agrees. The manual does not spell out one case: a stop that is released while it still waits for committed moves ends as `rejected`, which is its exit code 3.

## What changed

| Finding | Change |
|---|---|
| `status` without a leader always advised `recover --lost-nodes`: in a new cluster, on restored volumes, and beside empty coordinators. There it also advised `--bootstrap`. | It advises `--lost-nodes` only if no majority of the coordinators answers, and omits the replicas' remedies if the reason names `recover --coordinators`. `--json` still lists them. |
| The warning about commit witnesses garbled their rule. | It has the runbook's sentence. |
| The backup, cron, schedule and restore examples lacked the key. The command that creates it left it readable by all, and would overwrite an existing key. | The examples have the key, and its command does neither. |
| The runbook of `BackupScheduleFailing` said to set the schedule again if secrets are missing, but a schedule stores none. | It says to restart the servers with them. |
| That of `StopDrainStuck` said to repeat the stop with its arguments, which the engineer on call does not know. Other ones give `id_conflict`. | It uses `outcome`, which was seen to name the shards. |
| With five servers in three zones, one server had all 50 shards and the others 25. | The deployment page asks for equal zones. |
| The rolling restart ended while its last node was still down. | It ends with `health`. |
| Not stated: "broken", the directory D of `init`, that Prometheus needs the new `ca.crt` and a user before its token is retired, that each `--add-ca` creates a CA, what a killed `hold-while` leaves | A sentence each |

## Part 2

The numbers of `concepts/`, `operating/` and `reference/` were compared with a listing of the product's numeric constants. None was wrong. Two lacked a condition: ten copysets hold only beyond 20 servers, and 1,024 HTTP connections is an upper limit.
These were not traced to a constant: 30 transactions that return values, 64 MiB for one connection, 16 descriptors for each node, and 32 MiB for a migration.

The old operating pages on deployment, security, upgrades, backup, snapshots, scrub, disk space, disasters and the coordinators' recovery were compared with the new ones. The old concepts and references were only searched for limits and warnings. These facts stood nowhere, and are back:

- A transaction protects its unwatched keys only as plain writes.
- A schedule prunes only with a `--keep` option, and verifies only the newest backup.
- A restore whose command was closed leaves its pin.
- `allowed_repositories` does not confine commands that run in their own process.
- Salvage writes an empty file if no replica answers, and a server saves at most 1 GiB of differing rows.
- After a finalized upgrade, `recover --coordinators` needs the new release.
- The limits of a keys file, the exit code 75 of `credentials reload`, and how to raise the heap.

The manual grew by about 230 words. No page had enough repetition left to make up for that without losing a fact.
