# clients-6: half-closed scripts got errors for keys that nobody else wrote

**Found by** a model testing the clients' interfaces of 0.5.0. Beside one writer of other keys, 11 to 31% of a half-closed script's `SET`s failed.

**Cause.** The router and the leader kept their recent writes in tables of 4,096 and 16,384 slots, where another key's write in the same slot counted as a conflict. The
router's time of a server was also as old as that server's last reply.

**Fix.** Both use one `RecentWrites`, which is exact for the latest 65,536 keys. Evicted keys share one bound, which also remembers its writer, so a long script does not conflict
with itself. Routers of small clusters keep their times fresh ([clients-5](bug-clients-5.md)).

**Not fixed.** Over TLS, the writes before a `close_notify` run without replies, because BoringSSL's engine sends nothing after it. The manual says so, and the reset tells the client that their outcome is unknown.

**Cost.** About 6 MB for each of the two tables on a server, and a hash table update for each write at the router and at the leader.

**Tests.** `AbandonedWriteTest.writesOfOtherKeysRefuseNoAbandonedWrite` and `RecentWritesTest`.
