# misc-7: `SCAN MATCH **` returned the empty key

**Found by** a model testing the clients.

**How it showed.** Redis returns it only for `*`.

**Cause.** `GlobPattern` let any run of stars match the empty text.

**Fix.** The empty key matches only the empty pattern and `*`.

**Test.** `RespCommandsTest.globMatchesAsRedisDoes`.
