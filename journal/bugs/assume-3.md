# assume-3: A file that S3 refuses before its body fails without S3's error code

**Open.** Its test is expected to fail.

**Found by** a model testing S3. A mock refused each PUT of a data file with `AccessDenied` or `SlowDown`, and closed the connection without reading the body. The backup retried for about a minute, and exited 75 with a network error. Nobody has checked whether a real store closes so early.

**Cause.** `HttpURLConnection` reads no response once the write of the body has failed. `S3Store` does not use `Expect: 100-continue`, with which that client drops the error document too.

**Proposed fix.** Use an HTTP client that reads an early response.

**Test.** `S3EarlyRefusalTest`.
