# `WATCH`, transactions on one key, and `SET GET`

## Problem

No router can tell a RESP write that the network has delayed, or that its client resends, from a new one: [wire-1](../bugs/wire-1.md), [wire-2](../bugs/wire-2.md) and [resend-1](../bugs/resend-1.md).
Those proofs assume that the client sends a plain `SET`. Every stock client also has an API for `WATCH`, which gives the router a fact that a plain write lacks: the client was still waiting at a known time.

## Options

| Option | Verdict |
|---|---|
| `SET ... IFEQ` | A value that returns (A, B, A) lets the delayed write through. |
| A token that the client chooses | No stock client sends one, and it needs stored records with an expiry. |
| A version in each row | It changes every row, and a deleted row has none. |
| Refuse plain overwrites | The store would no longer be usable as Redis. |
| **Chosen:** the leader's logical time, checked against its table of recent writes | Nothing is stored. A failover, a move or an eviction fails the watch, and the client's usual loop repeats. |

## The argument

`WATCH` returns a time T of the leader by which every write that had entered its log was applied, so the client's next `GET` sees them all. The transaction carries T, and passes only if this
leader has owned the key since T, and no write of the key has entered the log since. The client sent it after it had the reply, so any write after that client gave up is a conflict.

`watch.pml` has 100,515 states, and a race for each of these decisions:

| Question | Answer | Why |
|---|---|---|
| Does `WATCH` wait for the writes in flight? | No. T is just before the oldest unapplied write of the shard. | The first plan was to wait in the key's queue. An earlier time needs no waiting, and fails the watch only if that key has such a write, which then does follow the `WATCH`. |
| Which time of a write counts? | When it entered the log | It can wait for a confirmation from before T until after the `GET`. |
| Who answers a failed watch? | The log | The conflict may be the transaction's own earlier attempt. The entry finds that attempt's record, or records the failure, so that a delayed attempt cannot apply after the null reply. It costs a commit for each failure. |
| What does `EXEC` without `WATCH` do? | It is refused | Lettuce and ioredis replay unanswered commands on a new connection. A replay that begins after `MULTI` is [resp-9](../bugs/resp-9.md). |

A router also refuses an `EXEC` that arrived before the reply to its `WATCH` was sent. That catches most clients that pipeline both, but the network can delay a part of a pipeline. The guarantee is for a client that waits.

## The operation

This section and the next describe the first design, which [transactions on a tag](tag-transactions.md) replaced.

`OPERATION_KIND_TRANSACTION` holds a list of writes, each with its key, and returns the row as it was before them. The router derives every command's reply from that row. It also reduces any
commands of one key to at most two writes: one if the row exists, and one if it does not. Several keys of a tag need a previous row for each, and `IFEQ` or `INCR` need a new kind of step.

## The value of a retried `SET GET`

| Option | Verdict |
|---|---|
| The router loops over `WATCH`, `GET` and a transaction | It never loses the value, but a hot key starves a distant router, where Redis never fails. |
| Keep the value in the write record | A session's records are rewritten at each checkpoint, and travel in one message with a move. Values have up to 1 MiB. |
| **Chosen:** the record says only whether the row existed | A retry that needs the value is `UNKNOWN`. An insert needs none, and a refused `SET NX GET` reads the row again, since it changed nothing. |

A router reserves memory for the reply before it sends the attempt. A longer value refuses the transaction on every replica alike, and the refusal is recorded, so the router can safely start again with a larger reservation, within the same deadline.
A transaction with a watch reserves 1 MiB at once, because [a repeat would fail its own watch](../bugs/reply-space-repeat.md).

## The time of an extent

The leader used to take the shard's last commit of any move as the time since which it knew all writes. A running balancer would have failed most watches. `OwnershipTimes` now fixes that time
for each acquired extent at its first use. Plain writes need fewer confirmations and proofs for the same reason.

## Evidence

The replies in `TransactionCommandsTest` were compared with Valkey 9.1.0. These differ on purpose: `EXEC` needs a watch; a syntax error or an unsupported option aborts the transaction when it is queued;
and a conditional write that changes nothing also fails a watch. `StockTransactionsTest` increments one counter with Jedis, Lettuce, redis-py, ioredis, node-redis and the Java client while its chunk moves.
The simulator records each `SET GET` and watched write with the value that it must directly follow, and the history checker enforces that.

## Cost

A compare-and-set takes one more round trip and confirmation of leadership. Every replica reads the row before it applies a transaction. The table of recent writes has 8 more bytes for each key.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/reference/data-api.md) has the outline.

### Safe writes

RESP has no request id, so a router cannot tell a `SET` that the network has delayed, or that a client library resends, from a new one. Two forms of write
are safe under any delay or resend, with any timeout and through a proxy.

To insert a row that never changes, use `SET key value NX GET`. A null reply means that the row was written. So does a reply with your own value, which a resent command gets.
`MSETNX` inserts several rows of one tag. `SET IFEQ` and `DELIFEQ` are as safe only if the expected value never returns, as with a version number in it.

To replace or delete a row, watch it first, and wait for the reply:

```
WATCH payment:17
GET payment:17
MULTI
SET payment:17 refunded
EXEC
```

`EXEC` runs its commands at one instant, unless a watched key may have been written since its `WATCH`. It then replies null and has no effect, and the client starts again from `WATCH`.
After `UNKNOWN` or a closed connection, start again too: the transaction runs at most once, and never after another write of a watched key. It may also write other keys of the tag, which are protected only as plain writes are.
That needs a client that waits for the reply to `WATCH`, and a proxy that never repeats an answered `WATCH`. A router refuses an `EXEC` that was pipelined behind its `WATCH` only if it arrives before that reply leaves.

| Unlike in Redis | |
|---|---|
| `EXEC` needs a watch | It says `EXECABORT` unless this connection has received the reply to a `WATCH`. A client that reconnects would otherwise replay the transaction without its watch. |
| One tag | A key with another `{tag}` than the watched ones gets `CROSSSLOT`, and aborts the transaction. |
| Commands | Those on given keys, `PING`, `ECHO` and `UNWATCH`. Any error while they are queued, such as a syntax error, aborts the transaction. An increment that fails in `EXEC` does not, as in Redis. |
| Memory | An `EXEC` that returns a stored value reserves 1 MiB, so a router runs 30 at a time. A `GET` before `MULTI` has no such limit. |
| More null replies | A watch also fails after a change of the key's leader or owner, after a conditional write of the key that changed nothing, and once its server has written 65,536 other keys. |
