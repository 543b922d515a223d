# resend-1: a write that a Redis client resends is a second write

**Found by** a model testing stock clients on 0.2.0. The manual has listed it as a limit since then.

**How it shows.** A connection breaks after `SET k v NX` has run, and before its reply arrives. The client connects again and resends the command, which answers that the row exists.
A resent `DEL` answers 0, and a resent `SET` can overwrite what another client wrote in between.

**Why no fix exists.** RESP has no request id and no session that outlives a connection. Take two histories: in one the client resends its command, and in the other it dies, and a second client on its machine sends
the same command. The routers read the same bytes. The first needs `OK`, and the second a null reply. This is by reasoning; nothing was built.

**Remedy.** That is a limit of plain writes. A resent `SET NX GET` returns its own value, and a resent [transaction](../decisions/watch.md) is refused. The Java client's retries apply once.

**Test.** `ResentWriteTest`.
