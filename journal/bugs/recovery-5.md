# recovery-5: lost nodes that returned formed a second cluster

**Found by** a model testing recoveries, and one testing upgrades.

**How it showed.** Two zones were given up with `recover --lost-nodes`, and booted later. They verified each other, served 300 old rows, acknowledged 300 writes that the cluster lacked, and answered a stop.
In between, the survivors had run `recover --coordinators`, or `upgrade finalize` while the lost nodes kept release 0.7.0.

**Cause.** A lost node was told so only in reply to a message, and the handshake refused it before any message.

**Fix.** The handshake checks for a lost node before anything else. Release 0.7.0 cannot change, so the reply is a hello that the lost node accepts, with its own versions, history and target, followed by the notice that it already knows.

| What kept the notice from a node | Now |
|---|---|
| Another history, after a recovery or a restore of volumes | It is told. |
| An unsupported cluster version | It is told. |
| A successor with another id at the address that it dials | It is told. |
| "Retry later", for a removed server with sole replicas, whose address nobody knows | It is told. |
| A surviving coordinator that waits with the marker of a snapshot, and filters no message | It is told. |
| A certificate of a removed CA | It cannot be told, because a notice without authentication would let anyone stop a node. Clients with the new `ca.crt` refuse it. |
| Release 0.6.2 or earlier | It knows no notice. |

**Not every history.** A restore of volumes can bring a lost node back, and an unrestored node must not tell it that it is lost. So the notice goes to ancestors ([known-34](known-34.md)), and not to descendants or other branches.
Histories that 0.7.0 began know only their parent, so a verified node with a parent also tells a node of an unknown history.

**Rejected.** A new field of the hello would not reach 0.7.0. Ending a node's verification when it meets a child history would let the recovery of a clone stop its original.

**Tests.** `LostNodeHandshakeTest` on sockets, `AncestorHistoryTest` in the simulator, whose network now sends the notice too, and `HistoriesTest`. No model has the notice.

**Cost.** A lost node that runs on reconnects once a second on each lane that it uses. As before, it forgets the notice when it restarts, so lost nodes that reach no survivor still serve.
