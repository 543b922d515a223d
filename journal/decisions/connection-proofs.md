# Proofs that a RESP client is still connected

## Problem

A close waits behind unread input. [wire-2](../bugs/wire-2.md), [relay-1](../bugs/relay-1.md), [late-1](../bugs/late-1.md) and [late-2](../bugs/late-2.md) had one cause: the router took a client for connected until a rule raised a suspicion,
after a stall of 75 ms or 1.5 s without a reply. Each rule guessed the client's timeout, and left the time before it open.

## The invariant

Every attempt and confirmation carries a logical time after which its client was proved connected. That is all that the [leader's check](abandoned-writes.md#the-argument) needs.

- While each poll empties a socket that has no backlog, the router's adopted times are such times.
- The poll that reads a backlog, or the turn that stops reading, copies the adopted times. The caller is provisionally abandoned, and its attempts carry the copy. Without a conflict they pass at once.
- A refused write is sent again without any time, so it waits in its key's queue. `CloseDetector` then copies the times again, obtains [a proof](../../docs/concepts/guarantees.md#closes-behind-a-backlog), and confirms with that copy.
- A conflict with another connection of the same router takes the same path.

No message and no rule of a shard changed. The stall counter, the suspension, the 1.5 s and the disconnect after a pause are deleted.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Count the 1.5 s from the oldest unanswered input | It leaves shorter timeouts open. |
| Fail every refused write | A leader also refuses after a failover or a move, so `redis-cli --pipe` would get errors whenever the balancer runs. |
| Prove only by reading | A stream needs 8 MiB more memory for each conflict. |
| Prove only by replies | Replies are in order, so the write that needs the proof blocks them. |
| Renew the proof with every reply | A half-closed socket accepts replies, so this would miss half-closes that reading finds. |
| **Chosen:** prove on demand, by reading or by withheld bytes of the last reply | |

The earlier attempts had concluded that RESP has no byte to probe with, because the next reply's first byte depends on its result. The previous reply's last bytes do not.
They also took 6 MiB for the limit of a receive buffer. The test machine's kernel allows 32, so the router now asks the socket.

## Evidence and cost

The scripts of the four bugs pass, that of relay-1 also with a timeout of 0.5 s. One run each of `redis-cli --pipe`, at a load of about 130 on 32 cores, had no error:

| `SET`s | Alone | Beside a second loader of the same keys | During a reshard | With one of four servers paused |
|---|---|---|---|---|
| 300,000 of 20 bytes | 14.3 s (cold) | 14.6 s | 8.6 s | |
| 100,000 of 1 kB | 5.6 s | 6.0 s | 5.6 s | 4.5 s |
| 600 of 200 kB | 1.4 s | 2.7 s | 1.9 s | |

A conflict behind a backlog, which includes any value above 16 KiB, costs a second transfer of the value and at least 10 ms. The last bytes of a reply can wait for the next reply.
A steady stream needed [a fourth proof, and a leader that waits for it](../bugs/marker-2.md). Otherwise a connected client gets an error only if its write has a conflict, a failover or a move, while the router has neither memory to read ahead nor a withheld byte for 1.8 s.
