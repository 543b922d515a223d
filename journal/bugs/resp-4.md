# resp-4: `AdminClient` conflicted with its own hedged attempt, and lost the rotated password

**Found by** a model testing the Java clients. A `rotate_user` without a hash whose first response took over 40 ms returned `id_conflict`, although it had taken effect. With a grace of 0 the user was locked out.

**Cause.** Each node generates its own password for such a request, and the client sends a command to several nodes.

**Fix.** `AdminClient.executeCommand` generates the password once, and sends its hash. The same loss had a second form: after a retryable outcome the command may have taken effect, but the client, the node and the command line all withheld the password. `Users.addPassword` now gives it unless the command was refused.

**Tests.** `AdminClientTest.everyAttemptOfARotationSetsThePasswordThatTheReplyHas` and `rotationWithAnUnknownOutcomeReturnsItsPassword`.
