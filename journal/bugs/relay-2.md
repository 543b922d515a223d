# relay-2: closing a Java client leaked the requests that waited for a connection

**Found by** a model testing cut links. Each client that was closed while a connect was pending kept its queued requests in direct memory, 20 MiB in the test.

**Cause.** Only a failed connect freed them, and no logic runs after the close.

**Fix.** The end of an event loop frees the frames of all its links. It costs nothing.

**Test.** `FrameReleaseTest`.
