# clients-6: half-closed scripts got errors for keys that nobody else wrote

**Found by** a model testing the clients' interfaces of 0.5.0. Beside one writer of other keys, 11 to 31% of a half-closed script's `SET`s failed.

**Cause.** The router and the leader kept their recent writes in tables of 4,096 and 16,384 slots, where another key's write in the same slot counted as a conflict. The
router's time of a server was also as old as that server's last reply.

**Fix.** Both use one `RecentWrites`, which is exact for the latest 65,536 keys. Evicted keys share one bound, which also remembers its writer, so a long script does not conflict
with itself. Routers of small clusters keep their times fresh ([clients-5](clients-5.md)).

**Over TLS** the writes before a `close_notify` still ran without replies, because Netty's BoringSSL engine closes its output on receiving one. The RESP port now uses the JDK's engine, which supports TLS 1.3's half-close.
TLS 1.2 has none, so its clients still get a reset. Cancelling the writes instead would miss those that had begun. Handshakes stay on the event loop: by reading, with an executor Netty drops input that arrives
with the FIN during a handshake's task.

**Cost.** About 6 MB for each of the two tables on a server, and a hash table update for each write at the router and at the leader. In one run on an overloaded machine, the median of 500 RESP handshakes was 32 ms
against 10, and the first took 312 ms against 65. A server therefore runs one in memory at its start. Three pipelines of 40 MB took 8 to 15 s against 10 to 13.

**Tests.** `AbandonedWriteTest.writesOfOtherKeysRefuseNoAbandonedWrite`, `RecentWritesTest` and `RespHalfCloseTest.tlsClientThatEndsItsOutputGetsEveryReplyOrBeforeVersion13AReset`.
