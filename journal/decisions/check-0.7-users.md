# Independent check of users, roles and credentials

A model that had not written the code made this check, on three coordinators and three servers with TLS, as processes on one machine. The clients were redis-py,
Python's `http.client`, the CLI and the `shardfence-client` jar.

## Promises and results

| Promise | What ran | Result |
|---|---|---|
| A cluster of 0.6.2 keeps its credential files | Written by 0.6.2, stopped, and started with this release | Held, also for the release of a hold from 0.6.2 |
| Every credential rotates with no failed request | On that cluster: the CA twice, the certificates once more, the four shared files replaced by users and retired, and four passwords with a grace of 8 s. Counters had to advance by exactly 1. | Held: 0 failures in 26,475 RESP pairs of `INCR` and `GET`, 2,216 HTTP requests and 90,470 Java increments. That is about 2,000 requests a second, far below the cluster's limit. |
| An ended credential is refused | Each one on the HTTP and RESP ports of every node, and a sample with the Java client. RESP connections that were open were closed. | Held |
| Also after faults | Without coordinators; servers restarted without them; all nodes restarted; an added node; an emptied node, at its first request; coordinators on disks from before a removal; after `recover --coordinators`; parked nodes; after `restore --volumes` | Held, except for findings 1 and 3. A user who was removed after the snapshots came back, and was listed, as the manual says. |
| Roles | Five roles against 29 RESP commands, with repeated `GET`s of one key, 16 Java calls, and every route of the OpenAPI description. Import, export, backup and restore over HTTP as an `operator`, with all shared files retired. | Held, except for finding 2 |

## Findings

1. **A removed admin could come back for good.** A server was down during the removal, and then started while the other nodes were paused. It admitted `POST /v1/users`
   with the removed password, and retried it. When the others resumed, the coordinators added the new admin, and the reply had its password. A retired `operator.token` did the same on an empty disk.
   The manual described both as a short delay of the removal.
2. **Every user could read the user table,** with names, roles and hashes, in the topology of the peer port. A `reader` gets 403 for `GET /v1/users`. Nodes now omit the table from every reply to a
   client. Deltas also lose `keeps_user_table`: it would give the client an empty table, and a client takes two unequal topologies of one version for a rollback.
3. **`restore --volumes` listed nothing** if the snapshots were older than the first change of users, although every retired file comes back then. The CLI now lists the four files. The HTTP reply
   still has no `users` in that case, because the coordinators do not know whether the cluster has credentials.
4. A client certificate of a removed CA was refused with "the password is not that of a user". The error now names `client.crt` and `ca.crt`.

The options for finding 1:

| Option | Result |
|---|---|
| A node refuses logins until it has heard from a peer | It ends logins during an outage and before the bootstrap, and misses a node that is cut off while it runs. |
| The state machine rejects a caller's name that it lacks | It misses a password that was rotated after a leak, and rolled-back coordinators would refuse a later admin, who must recover them. |
| **The request carries `credential_id`, and each node that receives it checks that against its own users** | Chosen. The answer is `retryable`, not `rejected`: an earlier attempt may have committed, as when a user removes itself. |

A wrong guess: an empty node would accept a retired file between its start and the first answer of a server. In six starts, its first RESP and HTTP requests were already refused.
Row operations that waited on an outdated node while it rejoined were not applied either, in seven attempts: the revocation closed their connections first. That is a race, and no guarantee.

## What remains

- An outdated node serves a removed user the rows that it can reach, and its own routes, such as `POST /v1/recover`. A node that was cut off while it ran learns of the removal only from the coordinators.
- Not run: rotation at full load or on many machines, a partition that leaves some links up, and a CA of the operator's own.

## No node can refuse a removal that it has missed

Rows are served without the coordinators, and no promise rests on a clock. Let N be a node, or a set of nodes with a shard's quorum, that is cut off from the others from time t on.

1. In run 1 nobody changes the users. N must accept user U, for however long the partition lasts.
2. In run 2 an operator removes U after t.

N has the same disk and receives the same messages in both, so it accepts U in run 2. An empty node has such a twin too: the first start of a new cluster, in which `status` must accept the credential files to name the missing nodes.
What remains to choose is the command's reply. It could wait for every node, but then one dead server would keep it from ever succeeding, and N would still serve U. It names N instead.
A lease on the users would bound the time, at the price of every login during an outage of the coordinators.

`UserTableKeeperTest.nodeWithoutALeaderLearnsARemovalFromAServerLongAfterItsStart` shows run 1, and that one informed server ends run 2.

## Changed tests

| Test | Verdict |
|---|---|
| `PaymentsApplicationTest` | Too weak. It resharded an almost empty cluster, and nothing required that a reshard overlapped a leader change or the application. It now throttles each reshard of 32 MiB, and asserts that the job still runs after the kill, the step-down and a whole run of the application. |
| `AdminRoutesTest` | As strict. `failed_logins` and `reload_credentials` are records that nodes write, and must have no route. |
| `OpenApiTest` | Only additions |
| `RequestGuardTest`, `HttpInputTest`, `TestConnection`, `TestPeer`, `QueryLoadTest`, `RequestRouterTest`, `RequestValidatorTest`, `RepositoryJobTest`, `OperatorWorkload` | Only signatures changed with the users |
