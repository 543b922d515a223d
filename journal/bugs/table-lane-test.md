# `TableLaneTest` lost its first message once

**Found by** a full run of the tests on a busy machine. The first piece of `pieceIsDeliveredWhileBothLogicThreadsAreBusy` never arrived.

**Cause, by reading.** The fixture gave the sender its peer's address through the logic thread, which passes it on to the table loop. The test then sent through the table loop directly, which could still have the cluster file's placeholder address. A node sets its addresses long before its first transfer.

**Fix.** `TestPeer.setNode` waits for the logic thread. No assertion, timeout or workload changed.
