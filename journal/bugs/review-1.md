# review-1: a replaced node that could not start failed every `local up`

- **Found by** a model reviewing the fix of operator-4, which caused it. With a damaged `identity.properties` on a replaced node, `local up` exited 1 and killed the other nodes.
- **Cause.** Leaving nodes were launched as required ones.
- **Fix.** Their launch is optional: an exit, a busy port or a hang fails nothing. If the cluster then does not serve, the error has their logs.
- **Cost.** If the quorum does need that node, the error comes after the start's timeout instead of at once.
- **Test.** `MembershipCommandsTest.replacedNodesThatCannotStartDoNotFailLocalUp`.
