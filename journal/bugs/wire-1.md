# wire-1: a delayed RESP write undoes a later one, although its close arrives with it

**A limit of plain writes. Found by** a model testing the wire protocols. A client sent a `SET` or `DEL` while its link dropped packets, timed out, closed, and wrote the key through another router.
When the link healed, 20 of 20 acknowledged writes were undone. Version 0.5.0 does the same. The manual wrongly said that this case was covered.

**Why no router can fix it.** Take two histories. In one, client A sends `SET k 1` and closes, both are delayed, and A's `SET k 2` is acknowledged elsewhere. In the other,
`SET k 2` is acknowledged, and then `echo SET k 1 | nc -N` runs. The nodes read the same bytes at the same times. The write must not run in the first, and must run in the second.

Cancelling every write at the end of the input would break such scripts, and still not be enough. TCP may deliver the FIN a round trip after the retransmitted command, and until
then the command is that of a live client. RESP has no request id or time, and no challenge that a stock client answers.

**Checked again** by another model, after [wire-2](wire-2.md) was fixed. The argument holds for the bytes of RESP. It leaves out what TCP itself shows, which is not enough either:

| Signal | Why it is no fix |
|---|---|
| A closed socket answers a byte with a reset, and an open one acknowledges it | RESP has no byte to send before the result. Clients do not reliably discard urgent bytes, a proxy acknowledges for a closed client, and a client that gives up by a half-close acknowledges too. |
| A keepalive probe, which needs no byte | A closed socket that still has data to send acknowledges it like an open one. |
| TCP timestamps | A retransmission carries the time of the retransmission, and the receiver's kernel does not pass it on. |

This is by reasoning; none was built. Redis itself has the same case. The Java client does not, because it confirms its own writes.

## A pipelined command whose close is lost

The command has arrived, and waits behind others. The link is cut, and the client times out, closes, and writes the key elsewhere. The command then starts with 1.8 s of its own.

**The part that is fixed.** If the router has replied since the cut, TCP shows that the reply is unacknowledged. No [proof](../decisions/connection-proofs.md) counts then, so the remaining writes stay conditional.

**Why the rest has no fix.** If the link is cut after the last reply, the router receives exactly the packets of a client that waits, while a second client writes the key. That client's write should succeed.
The router can only refuse every overtaken write that has waited, which fails waiting clients on busy keys. A withheld byte would tell them apart, but not before the first reply, and it would delay a reply of every small pipeline.

## A timeout without a close

The router receives the same packets from a client that has timed out after T as from one that still waits. It can only refuse each write that is older than some bound, which protects the clients whose T is above that bound, and
fails the waiting ones. [stock-2](stock-2.md) sets the bound for default settings. Of the tested clients only Lettuce needs it: node-redis 6.4 did not time out a command that it had sent, in 9 s without a reply.

## The remedies

The router now [ends a connection after an outage of 3 s](../decisions/resp-keepalive.md), which covers most outages that exceed a stock client's timeout. The argument above assumes a plain write, and
[`WATCH` and `SET NX GET`](../decisions/watch.md) are safe under any delay.

**Tests.** `link_outage.py` and `delayed_transaction.py` in `verification/regressions/guarantees`. In the second, a plain `SET` of the same delayed pipeline still runs.
