# reports-3: no backup reached S3 over HTTPS

**Found by** a model, on real processes.

**How it showed.** Every attempt failed with `the trustAnchors parameter must be non-empty`.

**Cause.** `Main` emptied the JVM's trust store to shorten the start. The SDK also lacked the modules for role credentials.

**Fix.** The launcher empties it only for commands that never use S3. The child process of an HTTP route inherits its node's trust store, and the modules are
included.

**Tests.** `S3BackupTest.commandsAndServersUseHttpsWithAPrivateCaAndAWebIdentity`, on the loopback address. Amazon itself was not contacted.

**Cost.** More jars in the archive.
