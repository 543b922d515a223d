# connectors-3: `user remove` took a 401 for a node's confirmation

**Found by** a model testing users. An admin was added while a server was cut off, and then removed a user. The command named no node, and that server still admitted the user.

**Cause.** The command assumed that a 401 means that its caller has just ended its own credential. An outdated node also answers 401, to a caller that it does not know yet.

**Fix.** A 401 counts only if the coordinators refuse the caller too. Otherwise the node is polled, and named if it does not catch up.

**Not done.** The HTTP route and `--json` name no nodes.

**Test.** `CredentialRotationTest.removalNamesANodeThatDoesNotKnowItsCaller`.
