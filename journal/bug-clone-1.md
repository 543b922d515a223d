# clone-1: two processes run as one node

**Open. Found by** a model testing 0.5.0, whose client once stalled for 35 s beside a cloned server. Another model reproduced it: it copied a paused server's directory, and started the copy on other ports.
In 40 s, 22 of 42 `SET`s through the original failed, and `health` exited 3. The other two routers had no failure, and no read was wrong.

**Cause.** A connection names only a node id, and `Link.adoptConnection` sends over the newest one. The copy therefore takes the replies and the Raft messages of the original. By reading, one can acknowledge
a write while the other votes without it.

No fix was built. These were compared by reasoning:

| Option | What it would leave |
|---|---|
| Before it starts, a node asks its listed and its stored address whether this node runs there | A copy that starts while the original is paused or cut off. It is the cheapest, and covers the reproduction. |
| Each process has a random id, and peers accept only the one that answers at the listed address | Links that work in one direction only, and a slower restart beside a half-open connection. |
| The hello carries the sender's address | Cluster files may differ, and a cloned machine has the same file. |

None tells a copy from a node that has moved while the original is unreachable. That needs the group to agree on one process for each member.

**Test.** The expected failure `verification/regressions/cases/clone_1.py`.
