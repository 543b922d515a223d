# assume-3: A file that S3 refused before its body failed without S3's error code

**Found by** a model testing S3. A mock refused each PUT of a data file with `AccessDenied` or `SlowDown`, and closed the connection without reading the body. The backup retried for about a minute, and exited 75 with a network error. Nobody has checked whether a real store closes so early.

**Cause.** `HttpURLConnection` reads no response once the write of the body has failed. `S3Store` does not use `Expect: 100-continue`, with which that client drops the error document too.

**Fix.** After a PUT of at least 16 KiB has lost its connection, `S3Store` sends a PUT of one byte with a wrong `Content-MD5` to `NAME.probe`. A server that permits the write answers 400 and stores nothing, and the network error stands. Any other refusal becomes the failure of the attempt, so a 403 is not retried and a `SlowDown` gets its longer backoff.

The first probe failed as the file did: the SDK sends a signed chunk in several writes, and the second met the reset. So the probe's client does not chunk. A probe of the file's own key would be simpler, but a server that ignores `Content-MD5` would store it, and a conditional retry would then take the file for written. Another HTTP client was not tried: it adds a library to every request's path for this one message.

**Test.** `S3EarlyRefusalTest`.

**Cost.** One small request for each broken upload. An early refusal that depends on the size, such as a quota, still appears as a network error.
