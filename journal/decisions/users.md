# Users and the rotation of credentials

## Problem

In a trial of 0.6.2, a former employee's `client.key` still read and overwrote rows after every documented rotation. A rolling change of the RESP password failed 1,000
requests. A second certificate in `ca.crt` was ignored, so a new CA needed a full outage. The audit log recorded any `caller` that a request claimed.

## Where the users are

| Option | Result |
|---|---|
| Ask the coordinators at each login | No login without their quorum |
| A file on each node | No change is atomic or audited, and 400 copies drift. |
| A table with its own messages and versions | It would repeat the topology's delivery, storage, rollback guard and recovery. |
| **A field of the topology** | Chosen. A delta omits the table unless it has changed. |

The backup schedule is in the topology for the same reason: `recover --coordinators` already takes that from the servers. Each change of users is a placement decision.
Otherwise coordinators that had lost a removal could publish a higher version, and bring the user back unnoticed. The price is that a change during volume snapshots spoils them.

The first design had only the topology, and left three gaps:

- A parked node loads no topology, and a coordinator applies its log only with a quorum. Both would have accepted a retired token, and refused the only admin, exactly when
  `restore --volumes` or `recover` is needed. So each node keeps the table in the file `users`.
- Empty coordinators know no admin. So an empty node asks the servers.
- A node that was down during a removal kept the user for as long as the coordinators were down too. So every node asks once after its start.

## Passwords

The product generates 256 random bits, and stores their SHA-256. A slow hash would add nothing, and would let failed logins occupy an event loop. The hash
also identifies the user, which a bearer token needs. The CLI generates the password, because a hedged command reaches several nodes with one id. A second call with
that id has another password, so it is an `id_conflict`: an OK would print a password that does not work. At first the topology showed the table to every user of the peer
port. Nodes now omit it from replies to clients, and the coordinators check each request's credential again: see [the independent check](check-0.7-users.md).

A certificate for each user would have needed a revocation list, and stock Redis clients would still need passwords. Instead the peer port's client certificate is optional, and
the hello may carry a password. The shared files are users with fixed names, so their retirement is a removal.

A connection keeps a reference to its password's `Principal`. A request costs one volatile read, and a revocation closes the connections. The end of a grace closes them too,
unlike in Valkey: otherwise a leaked password would last as long as its connection. HTTP connections stay open, since each request is checked, and a caller who removes itself
must get the reply.

The HTTP backup routes ran the CLI with the node's `operator.token` and `client.key`, and would have ended with their retirement. They now pass on the caller's token.

## The audit log

The caller begins with the authenticated name, so holds, restores and recoveries needed no new field. `operator.token/root@host` keeps the claimed account, because
scripts that share the token are told apart by it.

A wrong guess: imports are jobs, so they would be in the log already. The first test showed that a small import writes rows directly. `import`, `export`, `snapshot` and a local `prune` now
record themselves. That record is best effort, and an operator's own program can read rows without it.

Failed logins are limited to 30 records and then one every 30 minutes for each node. The worst case at 400 nodes is 19,200 records of about 1 kB a day.

## Certificates

A reload first runs a handshake of the new files with themselves, because Netty accepts a key that does not fit its certificate until the first connection. Open peer connections are
checked against the new `ca.crt`, so that the removal of a CA also ends the connections of a leaked `node.key`.

## Checks

`CredentialRotationTest` rotates passwords, certificates and the CA beside counters that must advance by exactly 1. Ten or eleven variants each of `user.password`, `ca.crt` and `node.key`, with a BOM, CRLF and the like,
gave the same result, except that an empty file, and a key with trailing spaces on its lines, are refused by name.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/security.md) has the outline.

### What a removal guarantees

`user remove` returns once every reachable node refuses the user, and closes its RESP and Java connections. HTTP checks each request. A job that the user began
goes on until it is aborted.

Every node stores the users, so logins work without the coordinators, also after a restart. The price is that a node which is cut off
keeps the earlier users until it hears from the coordinators, or, after its start, from a server. The command names such nodes in a warning.
The coordinators check the credential of each command and query again, and answer `retryable` if it has ended, so such a node cannot bring a user back. Until it has the change, it
still serves that user the rows that it can reach, and the [requests to one node](../../docs/reference/http-api.md#requests-to-one-node). Stop it if that matters.

[`recover --coordinators`](../../docs/operating/coordinator-recovery.md) takes the users from the servers. A [restore of volumes](../../docs/operating/snapshots.md) brings back the users
of that time, and the credential files that were retired since. Both list them, so that you can remove again whoever had left. A backup repository holds no users.

| Limit | Value |
|---|---|
| Users | 1,000 |
| Valid passwords of one user | 8 |
| A name | 1 to 48 letters, digits, `.`, `_` or `-` |

### The audit log

```sh
shardfence audit --since 2027-01-10T14:00:00Z --until 2027-01-10T15:00:00Z --user ada
```

The node that receives a command derives its caller from the credential: `ada@10.0.0.7` for a user, and `operator.token/root@10.0.0.7` for a shared file, where
`root` is only the client's claim.

| Record | Written |
|---|---|
| Every operator command and job, with its outcome | In the same step as the command |
| `local_command`: `export`, `import`, `snapshot`, and a `backup prune` that is no job | By the CLI as it begins, if it has a cluster file. Without a coordinator quorum it warns, and goes on. |
| `reload_credentials` | By each node |
| `failed_logins`: counts by protocol, host and claimed name | By each node, within a second, and also to its log. After 30 records in a row, it writes one every 30 minutes, with up to 16 sources and a count of the rest. |

Reads and writes of rows are not recorded, and neither are failed TLS handshakes.

### Rotate a password

Both passwords work during the grace, which is 24 hours by default. Switch the application within that time. At its end, the nodes close the
connections that logged in with the earlier password. A Redis client must have reconnected or repeated `AUTH` by then. The
Java clients follow a change of `user.password` without a failed request, and `ShardfenceClient` also has `setPassword`. After a leak, use `--grace 0`.

### Renew the certificates

Certificates are valid for 10 years. All nodes share one, and Shardfence's own clients accept it at any address, so a node that is added later
needs only a copy of the files. For other clients it lists the first 100 hosts, coordinators first, and `node.shardfence.internal`,
under which any node verifies:

```sh
curl --cacert ca.crt --connect-to ::db7:7431 https://node.shardfence.internal/health
```

Run `shardfence init --dir D --renew-certificates`, copy `node.crt` and `node.key` to the nodes, and run `shardfence credentials reload`.

That command makes every node read all its credential files again. A node first connects to itself with them, and keeps the earlier ones if that fails
(exit code 3). A node that does not answer gives 75, and reads the files when it starts. Open connections go on, unless their certificate or token is no
longer valid. A `ShardfenceClient` notices changes of its own files within a second.
