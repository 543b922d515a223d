# small-faults: Small faults of the commands and the manual

**Found by** models testing a week of operation, the users, and an operator's mistakes. Each was seen once, or found by reading.

| Fault | Fix | Test |
|---|---|---|
| `backup --output` refused a key file, without naming `SHARDFENCE_KEY_FILE`. | The message names it. | `BackupOutputKeyTest` |
| `node add` failed with a bare `AccessDeniedException` on the lock. With an existing lock, it would have changed the cluster and then failed on the file. | It checks first that it may write to the directory, and says so. | Run once as another user. The tests run as root. |
| `node add` with an outdated copy of the cluster file told the operator to distribute that copy. | It names the nodes that the copy lacks. It cannot add them, because the topology has no data directories. It cannot refuse, because a node that was added through HTTP is in no file. | `ClusterFileMissingNodesTest` |
| Removed nodes fired `ShardfenceScrapeFailing`, because Prometheus keeps the last list of a source that has gone. | While the coordinators report, the rule covers only the nodes that they call alive. | `AlertRulesTest` |
| The audit record of `snapshot` had a timeout of 2 s, whatever `--timeout` said. | It follows `--timeout` up to 10 s. The default stays, because these commands must begin soon while the coordinators are down. | `LocalCommandAuditTest` |
| A new cluster's first `status` showed an outage, and advice on old disks. | While all shards are forming it says `starting`, and omits that advice. | `FirstStatusTest` |
| A hung disk left no line in its node's log. | The node logs the beginning and the end. | None |
| An export replaced a file of mode 644 by one of mode 600. | The file keeps its owner, mode and ACL. | `ExportFilesTest` |
| `user rotate --password-file` on a bind mount exited 1 without naming the file that has the new password. | The error names it. | `PasswordFileFailureTest` |
| The HTTP route of `user remove`, and `--json`, named no node that had missed the removal. | Both have `unconfirmed_nodes`. The route polls the versions of the heartbeats, which adds 0.3 to 0.8 s, or 1.5 to 3 s if a node is down. Under a leader of 0.7.0 it names every node. | `UnconfirmedNodesTest` |
| The manual's reboot checked one node of a host, its rolling restart omitted the coordinators, and it did not say that a new server needs the backup key, or that an expired certificate needs a restart. | The manual | |

**Not reproduced.** During a growth under failovers, `status` once said that a shard had no spare, because a new replica had not been compared. Four simulated growths from 3 to 6 servers, with a step-down every 3 s and 1,600 calls of `status`, never showed it.

**Not fixed.** Two live clusters with one cluster id that back up to one repository begin a history at each turn, and the advice of a prune then names the other cluster's newest backups.
