# Restarts beside a dead voter

## Problem

A replica cannot tell that its disk is old, so in a group of three it needed both peers after every start. With one machine dead, any restart of a second halted its groups
until `recover --trust-disks`. So did a clean shutdown after which one machine stayed off.

One fact limits every solution. If B may recover from A alone, then B and C must never commit without A. Otherwise an old disk of B loses that commit, and A cannot know.

## Options

Only the chosen two were built. The others were compared by reasoning.

| Option | Verdict |
|---|---|
| Demote the dead voter by a membership change | Groups of two are outside the recovery model, and repair, placement and health would all see the change. |
| A token that the shutdown registers at both peers | Unsafe: B uses it at C, they commit, and a copy of B's disk uses it at A. |
| A token at one peer | Safe, but that peer may be the missing one. Beside a peer that is already dead, revocation does the same. |
| Boot ids, inode numbers or file times | A restored block device has them all. |
| **Revoke the dead voter's incarnation** | Chosen. It is a restart of which the voter does not know, so the existing rules discard its votes and make it recover. |
| **A token that the coordinator grants once** | Chosen. The shutdown needs no coordinator, so any order of stopping works. The replica keeps its incarnation, which makes the restart a long pause. A new one could outrank a revocation. |

Coordinators have no token, because nothing outside their group could grant it. Five coordinators need none.

## When to revoke

Revoking a crashed process costs nothing, since it needs both answers anyway. Revoking one that is only paused or cut off halts the group if a survivor dies before it is back.
So refused connections count after 1 s, and silence only after 2 minutes. That value is a judgement: a repair takes hours, and few partitions last minutes. **Miss:** after a machine
dies silently, a second crash within those 2 minutes still halts its groups. A server that left a token is not revoked by those that saw it leave, or a slow shutdown of the cluster would void the first tokens.

**Regression:** a voter that was cut off for over 2 minutes, or whose connections a firewall refused, and that returns while a survivor is down, waits where 0.3.0 served. The group alone cannot avoid that.
If B and the returned C committed without A, then an old disk of B could still recover from A's proof, and lose those entries. Ending a proof without A needs a witness outside the group,
such as the coordinator, which every use of a proof would then have to ask. That was not built.

## Holes found on the way

1. **A forgotten answer.** C returns, and B answers it. B restarts with an old disk and recovers by A's proof. A then answers C, which counts, while B still holds the proof.
   It was found by reading, after 3,000 simulator seeds and the searches with two restarts had passed. With three restarts Spin confirmed it, after 14 million states. A replica now
   discards an answer when it learns that its sender has restarted.
2. **An answer before the grant.** A resuming replica could record a peer's incarnation, and a copy of its disk could then resume without that record. It now answers such a peer only after the grant.
3. **A token beside a revoked voter.** That voter would not learn of the next start, and could later vouch for a copy of the disk. No token is written then. This and the last were found by reading only.
4. **A vacuous model.** One edit left the grant out of the driver, and every token search passed. The reachability goal and the two token races showed it.

## Evidence

Besides the searches in `Bounds`, these held once, with hash compaction:

| Search | States |
|---|---|
| Revocation with 2 membership changes | 25.9 million |
| Token with 2 membership changes | 35.7 million |
| Token with 2 restarts | 8.3 million |
| Token with 5 voters | 18.4 million |
| Token, revocation and 2 restarts | 18.9 million |

A proof that outlives a membership change also held, in 24.8 million states. The counterexample that motivates that rule needs five nodes and four changes, so the rule rests on reasoning.

`RandomFaultTest` runs each seed a second time with clean shutdowns whose disks return, and with running nodes that look dead; 1,500 further seeds passed. So did 6,500 seeds of the simulator.
In 1,500 more, one removal of a server never ended, with no replica waiting for recovery. `RestartBesideDeadNodeTest` runs both proofs on real processes.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/recovery.md) has the outline.

### Revocation

When two voters both presume the third dead, they **revoke** its incarnation, so that it can take part in no further commit. Once both hold every committed entry, they store a proof of that.
Each of them can now recover from the other alone, even with an old or empty disk. The third counts again only after a recovery that both have answered.

A node is presumed dead when it has refused connections for 1 s or been silent for 2 minutes, and the proof follows within a second. A server that left a shutdown token for the group is not presumed dead. A replica that is still recovering leaves none.

The proof ends with the third voter's next start, or with the removal of any voter. It lasts through the third's repair, when it stands in for one answer among four voters.
A group that keeps four voters issues no proof, so a restart beside a dead voter waits for it. Use three or five.

### Shutdown token

A disk that was shut down cleanly and has not been started since is current. A **shutdown token** proves both facts:

1. On `SIGTERM` a server ends its Raft traffic, and then writes a random token to its disk.
2. At its next start it presents the token to the coordinators. They **grant** each token to one start only, and keep a record of it. A copy of the disk that starts later is refused.
3. With the grant, a replica resumes its former incarnation. It needs only a quorum with peers that have recovered or have a grant, and that know no later incarnation or membership.

The server also tells its peers the token, and they store a revocation proof that names it. If a survivor needs that proof, it has the coordinators cancel the token, which revokes the absent server in all its groups.
A leader that missed the shutdown learns the token from its follower, and both ask the coordinators once a second whether a start has used it.

Fewer than three coordinators grant no token, because one old disk would make them grant it twice. Their servers write none, and are revoked like crashed ones.

Each coordinator of a group of three writes a token too. A shard grants it: the one with the fewest replicas on the coordinators' hosts, among those with at least three replicas. A coordinator's token is used up by its next start,
even if that start needs no grant. Unlike a server's token, it does not keep the peers from revoking that coordinator.

### Which starts resume

| Situation in a group of three without commit witnesses, with at least three coordinators | Result |
|---|---|
| One is revoked, and then either or both of the others restart or crash, also during its repair | Resumes |
| A server is shut down cleanly, and more than a second later another crashes and restarts | Resumes, if the coordinators have a leader |
| All servers are shut down cleanly, and one does not return | Resumes |
| A server dies while another is shut down cleanly | Resumes when that one returns, unless the membership changed meanwhile |
| A second replica crashes before the first is revoked, as in a power cut that one machine does not survive | Waits: the two disks could be the same if one were old, and had committed more with the third |
| Three coordinators are shut down cleanly, and one does not return | Resumes once the granting shard has a leader, unless one that returns was revoked because it stopped over a second before both others |
| The same, and a server of the granting shard does not return either, as on three machines | Waits, as after a power cut. Five coordinators resume. |
| A revoked voter returns while a survivor is down | Waits, even if it was only cut off |
