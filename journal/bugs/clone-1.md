# clone-1: two processes run as one node

**Found by** a model testing 0.5.0, whose client once stalled for 35 s beside a cloned server. Another model reproduced it: it copied a paused server's directory, and started the copy on other ports.
In 40 s, 22 of 42 `SET`s through the original failed, and `health` exited 3. No read was wrong.

**Causes.**

1. A connection named only a node id, and `Link.adoptConnection` sends over the newest one. The copy took the replies and the Raft messages of the original.
2. A vote waits for the disk, and its reply named the incarnation at the end of that wait. If the voter had learned of the copy meanwhile, that incarnation was a new one, so both processes' votes counted.

**Wrong guess.** An earlier reading said that one process can acknowledge a write while the other votes without it, and that the group must agree on a process for each member. It already does: each takeover is a recovery with a new incarnation.
The model now lets either of two processes get any message. Only the second cause, `vote-outlives-incarnation`, breaks it. Without it the model also held once with three terms (1.3 million states), five voters (1.9 million) and two restarts (5.1 million).

**Fix.** A vote is refused if its incarnation ended before it was durable. The hello names the process, and `ProcessArbiter` lets the [listed address decide](../../docs/operating/deployment.md#copies-of-a-node) between two.

| Other option | Why not |
|---|---|
| A starting node asks the address stored in its directory | It would refuse a whole cluster that is restored from volumes at other addresses while the original runs. |
| Peers accept only a process that answers at the listed address | Links that work in one direction would fail, and every restart would cost each peer a handshake. So a peer asks only on a conflict. |
| Close the second connection, and ask in the background | Built first. It lost the first messages of a restart beside a half-open connection, which `DeliveryTest` caught. The connection now waits. |

**Single replicas.** A copy that starts while the original is stopped or cut off looks like a node that was moved. With one replica the original's return is an old disk, and the copy's acknowledged writes
are lost. I first called that unfixable, and only made such a server wait 3 s for a refusal. But a moved node answers at its listed address, and a copy does not. Since 0.7.0 the hello of such a server says so, and
peers accept it only after a successful probe. It serves nothing until a peer has verified it, so the wait is gone. What remains is a copy that takes the original's address.

**Cost.** After a reboot, a peer with a half-open connection needs one more handshake, or 1 s if it cannot dial the node. Each start of a server of single replicas costs each peer one more handshake, and needs links that can be dialed in both directions.

**Tests.** `DuplicateNodeTest`, `DuplicateProcessTest`, and `RecoveryTest.voteIsNotGrantedIfItsIncarnationEndsBeforeItIsDurable`.
