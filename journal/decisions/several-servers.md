# Several servers in one command, and a named successor

## Problem

`node replace` copied 12 replicas where its dry run showed 6. The new server can start only after the command, and until then the planner gave the replicas to the others.
Removals that were begun one after another chose servers that left next.

## Decisions

Compared by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| How does a replacement wait? | For any server that has not started, up to the repair timeout. An operator may take longer, and an unrelated removal would wait too. | The job records its successor, and waits for that alone. A dead server's repair never waits, and neither does a job whose successor has run and is lost. |
| How do several servers leave? | The client sends one command for each. No refusal would cover all, and the planner could begin in between. | One command and one job. The servers leave in one step, so an abort keeps all or none. A server is in only one such job. |
| What does a retry of `--hosts-file` add? | Recorded defaults for each node, as `node add` has | Only hosts without a server in the cluster file, so the retry sends the same command or nothing |

## Wrong guess

One plan does not mean one copy for each replica. Removing 2 of 6 servers copied 9 replicas for 8, because successors are chosen one at a time and a move for evenness followed.
Choosing all successors together would be an assignment problem, and was not built.

## For more shards on each server

By reading, these limit a repair or growth with ten shards a server:

- A node receives one large snapshot at a time (`SnapshotReceiver.getMaxRowByteCount`), and asks the leader first, however busy that is. Sources are not spread.
- A replica is compared after its transfer, not during it. With many small replicas the two overlap by themselves.
- Each repair or move can add a triple of servers. [Copysets](copysets.md) has the bound on those.
