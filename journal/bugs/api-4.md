# api-4: an HTTP abort with a wrongly encoded id said `not_found`

**Found by** a model testing the clients.

**How it showed.** `POST /v1/jobs/märz/abort` with raw UTF-8, or with `m%E4rz`, barred another id, and the job committed.

**Cause.** Netty reads the request line as ISO 8859-1, and `URLDecoder` replaces invalid UTF-8.

**Fix.** `Router` answers 400 unless the whole target, query included, is ASCII whose escapes are UTF-8.

**Test.** `HttpApiTest.malformedHttpIsInvalidAndTheNodeGoesOn`.
