# drivers-2: input before `AUTH` was unbounded once its connection closed

**Found by** a model testing the listeners. 6,000 connections without a password each sent 200 KiB and closed. A server with a heap of 256 MiB ran out of direct memory, and was unreachable for minutes.

**Cause.** At a close Netty reads all input. The router allowed each connection 160 KiB of it whatever the budget, and freed that of an aborted connection only in its next turn, after the whole poll.

**Fix.** Input above 64 KiB that arrives while reading is off aborts the connection: before `AUTH` once a quarter of the budget is used, and afterwards at one and a half budgets. An abort frees the input at once. The rest is within the limit of [drivers-1](drivers-1.md).

**Cost.** Under memory pressure, a script that sends `AUTH` and over 64 KiB more, and closes before the router has parsed any of it, is disconnected.

**Test.** `RespConnectionTest.inputThatACloseForcesOnAConnectionBeforeAuthIsFreedUnderMemoryPressure`.
