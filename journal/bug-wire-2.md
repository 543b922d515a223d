# wire-2: a large abandoned pipeline undoes later writes

**Open. Found by** a model testing the clients, as api-2, and again by a model testing the wire protocols. A client sent 1,000 `SET`s of 1 kB to a paused router, timed out, closed, and
wrote the keys through another. After the pause, 80 to 202 of those writes were undone. One value of 300 kB and a pause of 0.3 s suffice too.

**Cause.** The FIN waits in the client's kernel, behind bytes that the receive window does not admit. The router starts and confirms the first commands before any poll can show the close.

**Tried.** A prototype ran a connection's writes as [abandoned](abandoned-writes.md) once one poll had read 16 KiB from it. Both triggers then lost nothing, in three rounds each.
But a live pipeline of 4,000 `SET`s of 1 kB, beside another writer of its 100 keys and without any fault, got 935 `UNAVAILABLE`s. Without the prototype it got none. It was dropped.

**Why.** Up to the receive buffer, an abandoned pipeline has the same bytes as a live one, whose writes must succeed. An empty socket proves nothing, because the rest follows a round trip after
the window opens. To see the FIN before it runs the first command, the router would need unbounded memory and a bound on the network's delay ([wire-1](bug-wire-1.md)).

| Not built | What it would leave |
|---|---|
| After a detected pause, reset each connection that has a backlog | Shorter pauses, and a window that the router's own backpressure closes. Live pipelines would fail after each pause. |
| Date input from the last empty poll, and confirm nothing until the socket is empty again | Distant clients, and pipelines above the connection's memory, which would stall on any conflict. |

Either would make the bug rarer.

**Test.** The expected failure `verification/regressions/cases/wire_2.py`.
