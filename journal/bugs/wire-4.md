# wire-4: an empty selector in a query string released another caller's hold

**Found by** a model testing the wire protocols. `POST /v1/start?hold=` released the default hold, and a backup route with an argument in its query answered 500.

**Cause.** A value from a URL has a wrapper type, which the checks for empty fields and the digest of a backup's arguments did not know.

**Fix.** One check covers both forms. The digest uses the parsed values, so it is the same for a query and a body. Neither costs anything.

**Tests.** `AdminRoutesTest.malformedRequestIsRefusedWithItsCause` and `HttpBackupTest.repeatedImportHasNoEffectOnAnotherNodeOrAfterARestart`.
