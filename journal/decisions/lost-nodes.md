# A lost quorum has a remedy

## The problem

With two of a shard's three servers destroyed, `node replace` waited for ever, `recover --trust-disks` exited 0 without effect, and `status` named nothing. What worked was
undocumented: start empty nodes under the dead names, and trust their disks. That says nothing about what was lost, and lets the dead nodes come back with a second history.

## Options

| Option | Verdict |
|---|---|
| Document the empty nodes | It needs the dead machines' addresses, and has the two faults above. |
| Count only the voters that are not lost, and elect unanimously | No survey is needed. But a removed voter that never learned of it would elect itself beside the real survivor, and a learner without a state could win. |
| Waive the lost voters in memory, as missing witnesses are | The log never has a sole voter. But every later leader and every restart needs the command again. |
| The coordinators drive | They may be the group that is lost. |
| The command drives | It would be outside the simulator, and have no HTTP route. |
| **Any surviving node surveys all, and one survivor rewrites the membership** | Chosen. A round keeps no state, so an interrupted request is simply repeated. |

Survivors that are still a quorum are never forced, because they could elect a leader between the survey and the order. They only stop waiting. That is the case of one replica and both commit witnesses.

The fence is in the topology, and not in Raft. Two lost voters that return have a quorum of their own membership, may hold a revocation of the survivor, and need not have a lower term.
So every node drops their messages, and a node that hears of its loss becomes unverified. The price is that a named node never returns, not even with an empty disk.

## Wrong guesses

| First guess | What showed it | Rule |
|---|---|---|
| If neither witness knows a later entry, nothing is lost | The model, in 173,788 states: the removal of the survivor commits with all *new* voters, and no witness. | The topology must be current, and list exactly the survivor's voters (`removed-voter-rules-out-loss`). |
| A lagging survivor loses only its last writes | 8 of 150 seeds, once they had 512 chunks and not 64. In six a recipient lacked a closed move, and its chunks had no owner for good. In two, **writes after the recovery were lost**, as a donor that lacks it would cause; that was not traced, and the rule ended both. | A forced shard serves nothing until a directive has brought its chunks, and the command lists the chunks that lack rows. |
| A sole voter can recover alone, as in a cluster of one replica | Reasoning: its disk may be from before the shard grew again. | A reduced membership needs the current topology (`reduced-group-recovers-alone`). |
| The repair replaces the lost members one by one | By reading: a lost target stays a learner, so the change never ends while one lacks a successor. | The target omits lost nodes that are no voters. |

## Limits

- The correction of ownership is tested in the simulator, and `correction.pml` models [two parts of it](../bugs/missed-correction.md). [A later check](check-0.7-survive.md) extended it to `recover --trust-disks`.
- If donor and recipient both lack a move, the donor's rows return only when an operator imports the files in which it has saved them.
- A shard without a survivor cannot be recreated empty.
- A lost node that was only cut off serves until it reaches a survivor.

## Tests

`lost_nodes.pml` has six races. `LostNodesTest` scripts each verdict, the refusals, returning nodes and an old disk. `LostNodesSeedsTest` passed 150 seeds: 25 lost writes, 12 reported
ranges, and in none did a verdict rule out a loss that happened. `RecoverLostNodesTest` loses two of three servers and coordinators on real processes.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/recovery.md) has the outline.

[`recover --lost-nodes`](../../docs/operating/disasters.md#a-lost-quorum) runs on one surviving node, in rounds. Each round surveys the logs and witness records of all nodes, and takes the first step that is left, so it keeps no state.

1. It does nothing while a named node answers or is heard, or while a member of an affected group is silent that was not named.
2. If the coordinators need it, they go on as in step 4.
3. They log the nodes in the topology, for good. A node drops all messages of a lost one, and tells it so, which ends its [verification](../../docs/concepts/histories.md#verification). The round waits until every node that answers knows the list.
4. In a group whose survivors can elect nobody, the one with the best log and a state appends a [branch](../../docs/internals/recovery.md#diverged-logs) and a membership of the surviving voters, 1,000 terms ahead, and commits its log alone. An ordinary election follows.
   Survivors that are a quorum only stop waiting, as with `recover --trust-disks`.
5. Such a shard may lack the commits of moves, so it serves nothing until the coordinators have sent it its chunks. It gives up those of other shards, commits the incoming copies that it has scanned, and takes
   any other chunk as empty. The command lists the chunks that may lack rows. Moves of which the coordinators hold that shard's receipt are aborted first.
   Each replica first saves the rows of the chunks that it gives up, because their recipient may have lost the same move. A staged copy with a gap needs a snapshot, or on a sole voter is listed as incomplete.
6. Lost servers are repaired at once, and no group takes a lost node as a learner.

Step 5 also follows `recover --trust-disks`. A trusted replica stores that it may be rolled back, and says so in its votes. A leader that needs such a vote logs the doubt
as its second entry, and serves only after it. The replica drops the mark once two entries of later terms are committed.

A shard that step 4 has left with fewer than three voters is **reduced** until it has three again. Its voters recover only with the current topology, and with the answers of all replicas in that, so an old disk from that time elects nobody.
Lost nodes that were only cut off go on serving until their first message reaches a survivor.

### The verdicts

| `data_loss` | Meaning |
|---|---|
| `none` | A majority of the voters has survived and run throughout, as after the loss of one replica and both commit witnesses. Or both commit witnesses have, and know of no later entry. |
| `none_if_disks_are_current` | The same, but a survivor has restarted. Nothing is lost unless it started on an old disk. |
| `possible` | Nothing shows whether the survivor had the last writes. If it was usable until the failure, it lacks at most about half a second of them. |
| `certain` | A commit witness has recorded entries that no survivor can go on from. |
| `total` | No replica survives. The other groups go on, but this shard [stays unavailable](../../docs/operating/disasters.md#a-shard-without-a-survivor). If you can still read one of its disks, start that node instead of naming it. |

If the coordinators and a shard both went on from lagging survivors during a move, `recover --coordinators` can find chunks with two owners or none, and then [refuses](../../docs/operating/coordinator-recovery.md#limits).
The verdicts assume that nobody ran a `recover` command on the lost nodes while they were cut off. [Recovery](../../docs/internals/recovery.md#lost-nodes) describes the protocol.
