# Where writes wait during a move

## The two peaks

Write p99 had one peak of 31 to 50 ms at the first exports, and one of 58 to 86 ms at the first commits. Both also appear with the data in tmpfs, so neither is the disk's.
The event loops' CPU samples, in intervals of 50 ms, show them:

| Peak | The loop was busy with | Change |
|---|---|---|
| First exports | Loading classes, linking lambdas, and protobuf's reflection in `UnknownFields`, which builds an accessor table for each new message type and later a class for each accessor | `ServerWarmUp` loads and links the classes at the start. `UnknownFields` scans the serialized bytes. |
| First commits | `RowCache` cleared its index of 32 MiB for 20 ms. A catch-up is the first read on a server that has only been written to. | The index is allocated by pages of 64 KiB. |
