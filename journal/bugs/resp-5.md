# resp-5: A removed user's queued writes went on for 3 s

**Found by** a model testing RESP. A `writer` had pipelined large reads and many writes, and had not read the replies. After its removal up to 983 more writes applied.

**Cause.** `Principal.revoke` closed the channel through the TLS handler, which waits up to 3 s for unread output. Permissions are checked when a command is parsed, and the window of queued operations ran until the channel was inactive.
For a half-closed connection it ran even after that.

**Fix.** A revocation closes below the TLS handler, on every port. That alone misses an abandoned connection, whose channel has already closed, so `OperationWindow` also reads the revocation before it starts an operation. That costs one volatile read for each batch.

**Tests.** `RevokedConnectionTest`, and `AuthenticatorTest.removalClosesAConnectionWhoseHandlerDelaysTheClose`.
