# misc-5: an old Java client's scan timed out instead of being refused

**Found by** a model testing the clients.

**How it showed.** `scanKeys` of 0.2.0 to 0.4.0 got `UNAVAILABLE` after 10 s.

**Cause.** A node answered only the operations of a client with another protocol version, and dropped its queries.

**Fix.** It refuses queries with the same code.

**Test.** `RefusalTest.clientOfAnotherVersionGetsADefiniteErrorForEachOperation`. No old client was run.
