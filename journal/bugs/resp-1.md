# resp-1: a Java transaction above 2 MiB never runs

**Found by** a model testing the clients. `setIfEqual` with two values of 1 MiB ended `UNKNOWN` after its timeout, and each retry closed the client's shared connection.

**Cause.** A server limited a client's frame to 2 MiB, which assumed one value in an operation. The client admitted transactions of 6 MiB.

**Fix.** `Limits` derives the frame limit, 7 MiB, from the largest transaction and the batch that it may end. `Limits.MAX_PAYLOAD_BYTES` is now the only definition of the manual's 4 MiB, and a Java transaction above it is `INVALID`.

**Test.** `DataLimitsTest`, at each limit and one above.

**Cost.** A stalled client can hold 7 MiB of the memory budget instead of 2. A server of 0.7.0 still refuses such frames.
