# `AUTH operator.token TOKEN` worked on the RESP port

**Found by** a model testing RESP. Both tokens logged in under the names of their files, although the manual grants them nothing over RESP. No role was exceeded.

**Cause.** `Authenticator` compared the claimed name with the principal's, and a token's principal has the name of its file.

**Fix.** A file's name is no user name. The first idea, to accept tokens only for `Protocol.HTTP`, was wrong: a node runs an HTTP caller's export or import as a Java client with that caller's token, on the peer port. The manual now says so.

**Test.** `AuthenticatorTest.tokensDoNotLogInOverResp`.
