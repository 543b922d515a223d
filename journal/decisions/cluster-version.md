# The cluster version

## The problem

Every upgrade up to 0.7.0 stopped all nodes, even the two patch releases of 0.6, which spoke the same peer protocol as 0.6.0. So
the protocol's version did not describe behaviour. Three things stood in the way of a rolling upgrade:

- The handshake required equal versions.
- A start raised the data directory's format, so there was no way back.
- Protobuf keeps unknown fields. A 0.6.2 leader answered OK to a `SET` with field 200, and the field reached the logs of all three
  replicas. In a mixed group, new replicas would obey it and old ones ignore it.

## The design

[Upgrades](../../docs/operating/upgrades.md) describes it. One number is the cluster version and the directory format. A shard's version is in
its fence, so it changes at one index. A node's **active version** is the highest that it has seen anywhere, and gates files and messages.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| How many steps does a finalization take? | Two: every node raises its directory and reports that, and then the version is logged. Or one. | One. The first plan had two, to exclude a rollback between the check and the commit. But a node with an empty or an old disk escapes the first step, so a replica must check the version when it applies an entry anyway. With that check the race ends in the same way in both designs: the rolled-back node does not run until it gets the new release. Two steps add a state in which some nodes cannot go back although nothing was finalized. |
| Where are the nodes' ranges? | Registered in the log, or in heartbeats | Heartbeats. A registration that fences anything makes a node wait for the coordinators at its start, and shards serve without them. |
| Is a finalization a `Decision`? | Yes: its loss marks a rollback and ends all moves. Or no. | No. Shards keep the highest version, so after a loss the cluster is in a state that every finalization passes through, and the command can be repeated. |
| A copy between two versions | The donor writes the lower version, or the recipient waits | The recipient waits, in the queue that it already has for requests that precede their directive. The donor then needs no knowledge of its peer. |
| An unknown field in a client's request | Drop it, or refuse the request | Refuse. A dropped condition would turn a conditional write into a plain one. |
| An unknown field in a node's message that is logged | Drop it, or refuse | Drop. A refusal would stop directives in a mixed cluster whenever a release adds a hint. |
| Must a client support the active version? | Yes, or only overlap | Only overlap, so applications need not be deployed between the restart and the finalization. |

## What the model showed

`upgrade.pml` has 1,446,817 states, and a race for each of seven defences. Writing `connection_outlives_switch` showed that a check in the
handshake is not enough. The code has one case more than the model: messages follow a hello without waiting for its reply, so an
activation also closes the connections whose reply is pending.

## Tests

The simulator runs builds that differ only in their range, without the handshake and the directory, and compares the version at every
index. On real processes a test edits three source files into a next release with one gated feature, which keeps every test hook out
of the product. Its first feature turned a `SET` into a `SET_IF_ABSENT`. Two servers stopped at the finalization, because the key had not
been prefetched. That was a fault of the test's feature, and it showed that all replicas do switch.

Two weaknesses showed later:

- With one replica made to ignore the gate, the process test still passed. The balancer had recopied every row from a leader, so the final
  scrub had nothing to find. A placement rule now keeps three quarters of the rows in place, and that mutation fails.
- The leader used heartbeats up to 2 s old, unless the node's connection had closed. After a change to the relays a finalization passed
  100 ms after a crash, probably because the closing is ignored for a relayed server. That is safe, but a power failure had always had
  the same gap. The leader now waits for a heartbeat from after the request, which costs up to 0.5 s.

Removing the check of the version from `NodeVersion` failed 15 of the simulator's 24 seeds. Removing the wait of a copy, or a check
of unknown fields, fails a scripted test.

## Not done

- No test fails when a contributor changes how an entry is applied and forgets the gate. That needs a run against the previous release's real build.
- A release has no hook for a migration that runs after the activation. The first one that needs it must add it.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/upgrades.md) has the outline.

The leader waits for a new heartbeat of every node, checks the range in it, and logs the new version. The topology brings it to every node, and a
directive to every shard's log, so all replicas of a group switch at one index. A node that learns the version first writes it to
`identity.properties` and closes its connections with older releases. A copy between two shards waits while its recipient has a
lower version than its donor. `upgrade.pml` is the [model](../../docs/internals/model.md), and [Contributing](../../docs/internals/contributing.md#changes-that-need-a-cluster-version)
has the rule for changes.

### The states of an upgrade

| `state` in `upgrade status --json` | Meaning |
|---|---|
| `finalized` | No running node supports a later cluster version. |
| `in_progress` | Some node does, and `finalize_refusal` says why the upgrade cannot be finalized yet. |
| `ready` | Every node does. |
| `finalizing` | A node uses another version than the cluster, usually for a moment. If it lasts, the coordinators have lost the finalization: run it again. |

### Roll back

While `rollback_possible` is true, restart the upgraded nodes with the old release in the same way. Their data directories are
still in the old format.

After the finalization, the only way back is to restore a backup from before it into a new cluster, or the
[volume snapshots](../../docs/operating/snapshots.md#volume-snapshots) of all nodes from before it. A node that is started with
the old release loses nothing, and serves nothing. Start it with the new release.

| The old release on | Does |
|---|---|
| A data directory that has used the new version | Exits with `has format_version 9, but this release supports cluster version 8` |
| An empty or older data directory | Is refused by the nodes that use the new version, and both sides log the versions. It exits if it learns of the finalization in another way. |

So give the new release to the coordinators that you start for [`recover --coordinators`](../../docs/operating/coordinator-recovery.md) after a finalization.
With the old one they hear no server, and the command exits 75 with `no server that answers has a history to recover from`. The recovery
keeps the cluster version.
