# The check of the RESP changes of 0.7

A model that had not written them read the code and ran it on real processes: one coordinator and three servers, on a busy machine.

## Found

| Fault | In 0.6.2 | State |
|---|---|---|
| [A slow router undid writes behind a closed pipeline](../bugs/window-remainder.md) | Yes | Fixed |
| [Two cheaper proofs undid writes behind a half-close](../bugs/half-close-proofs.md) | No | Withdrawn |
| [A transaction failed its own watch for ever, and a repeated write outlived its timeout](../bugs/reply-space-repeat.md) | No | Fixed |
| [marker-2](../bugs/marker-2.md) | Yes | Open. Its tests are expected to fail again. |
| 600 clients that each stall after 3 MiB of a command or a transaction block large values for over a minute. Most hold a part of their bytes while they wait for more, so only one is closed every 0.5 s. | Yes, inside an `MGET` | Open |

## Ran

Two runs of 100 s, before and after the fixes, had 18 kills, 9 pauses, 47 reshards of all chunks, and splits from 6 chunks to 48 and to 24. Values had up to 1 MiB. Each transaction's value named the value that it had read,
so the final rows give the whole chain. A tenth of the RESP transactions were held back for up to 6 s after their `GET`, and a fifth were sent again on a new connection. The client did both itself, without a proxy.

| Check | Count | Violations |
|---|---|---|
| An acknowledged transaction is in the chain, one with a null reply is not, and no read saw another | RESP: 7,907 acknowledged, 3,621 null, 135 unknown. Java: 6,046 true, 1,724 false. | 0 |
| A resent transaction does not run | 2,172 `EXECABORT`, and 180 refused or reset connections | 0 |
| A Java watch serves one write | 6,046 | 0 |
| `SET GET` returns no previous value twice, and none of a failed write | 20,500, and 2,800 unknown or unsent | 0 |
| `SCAN` returns each key once, with a random router for each call, repeated calls, and tags of 1,000 to 6,000 keys | 256 scans. Two more expired. | 0 |
| Keepalive keeps 9,000 idle connections through a router's pause of 8 s, a reader that pauses for 25 s or has a buffer of 4 KiB, a pipeline of 20 MB that is sent before any read, and a slow upload whose reply is lost for 0.3 s | One run | 0 |
| A router answers small commands beside 5,000 watches, 6,000 queues of 30 kB, 600 transactions of 3 MiB, or 300 unread replies of 64 MiB | At most 1.6 GB resident. Large values waited up to 12 s. | 0 |
| After the fixes, a paused router undoes no write: with and without TLS and a local proxy, a close or a half-close, values of 20 kB or 1 MiB | 120 trials | 0 |

The tests of the stock clients pass with their default settings on a cluster without credentials.

In an earlier run, the script found no process of a server that it had just paused. Its logs had no error and were not kept, and the two later runs did not repeat it.

Not run: a restore between `WATCH` and `EXEC`, a damaged row under `SET GET`, and the replay of a real client library.
