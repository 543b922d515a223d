# A RESP connection ends after an outage of 3 s

## Problem

A client sends a `SET` while its link drops packets, times out, closes, and writes the key through another router. Its kernel keeps
retransmitting the first command. When the link heals, the router reads an ordinary new command, which undoes the acknowledged write
([wire-1](../bugs/wire-1.md)). No router can tell that command from a new one. But it can notice the outage, and drop the connection first.
The retransmission then draws a reset.

## Options

| Option | Verdict |
|---|---|
| `TCP_USER_TIMEOUT` | It also ends a client whose receive window stays closed, such as redis-py while it sends a long pipeline. Not built. |
| Keepalive alone | The kernel sends no probe while output is unacknowledged, so a busy connection would have no protection. |
| A check of every connection on a timer | 10,000 system calls for each round. Not built. |
| **Chosen:** keepalive after 1 s, two probes 1 s apart, also on the listener; and a check every 100 ms while output is outstanding | The listener's options cover connections that a paused router has not accepted. |

The check requires that the latest transmission is unanswered, not only that the last acknowledgment is old. A client that does not read can answer every retransmission,
and those become rarer than 3 s.

Netty's `EpollChannelOption.TCP_KEEPIDLE` does not apply to a listener, so the options are set by their numbers.

## Evidence

One cluster in a network namespace, with `nft` dropping the packets of each connection. The cells count undone writes of 4, in one run. The client's timeout is 2 s (Jedis) or 5 s (go-redis, redis-py 8).
"Busy" means that a reply is unacknowledged when the outage begins.

| Outage | 1 s | 1.8 s | 2.2 s | 3.5 s | 6 s | 10 s |
|---|---|---|---|---|---|---|
| 0.6.2, idle, 2 s | 0 | 4 | 4 | 4 | 4 | 4 |
| 0.6.2, idle, 5 s | 0 | 0 | 0 | 4 | 4 | 4 |
| 0.6.2, busy, 2 s | 0 | 4 | 4 | 2 | 1 | 2 |
| 0.6.2, busy, 5 s | 0 | 0 | 0 | 1 | 1 | 3 |
| Now, idle, 2 s | 0 | **1** | 0 | 0 | 0 | 0 |
| Now, idle, 5 s | 0 | 0 | 0 | 0 | 0 | 0 |
| Now, busy, 2 s or 5 s | 0 | 0 | 0 | 0 | 0 | 0 |

What remains is an outage that ends before the router's timeout but delays a command beyond the client's, loss that spares the probes, a proxy that ends TCP, and a busy connection whose router is paused.
[`WATCH`](watch.md) covers all of those.

## Cost

An idle connection exchanges one probe a second. By calculation, at 1% loss each way it is dropped about every 40 minutes. The intervals grow with `shardfence.resp.timeoutMs`, for clients on such links.

**Tests.** `regressions/guarantees/link_outage.py` covers an idle, a busy and an unaccepted connection on real processes. `LinkTimeoutTest` covers the rule for output.
