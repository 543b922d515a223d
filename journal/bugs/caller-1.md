# caller-1: a delayed plain `start` released a later stop

**Found by** a model testing the known faults on real processes.

**How it showed.** The packets of a plain `start` were dropped for some seconds. Meanwhile its hold was released by id, and the same account placed another. The start then released that one and exited 0, and chunks moved.

**Cause.** The client named the holds that its first successful read showed. That protects against a delay after the read, but not before it.

**Fix.** The client names only holds that are older than the command. The leader reports each hold's `age_us`, and the client compares it with its own running time, which for the command line begins in the launcher.
The leader takes the age at some moment of the read. If the order depends on that moment, the client reads again, up to 20 times, and then leaves the hold. The same applies to `--all` and `--hold`.

| Option | Verdict |
|---|---|
| Require `--stop-id` | It breaks every script of two lines. |
| A file for each calling shell | It does nothing for the Java API, and a start from another shell would need the id. |
| The difference of two cluster times as the age | A step of the clocks would make a new hold old, or an old one new. It remains the fallback for a leader of 0.7.0. |
| **A monotonic age** | Chosen |

**What is left.** For a hold of an earlier term, the leader knows only a lower bound of the age: see [fences-1](fences-1.md).
A second plain `start` that begins after the later stop is no delayed one, and releases it.

**Tests.** `AdminClientTest.delayedStartDoesNotNameAHoldThatIsYoungerThanItself`, `SnapshotSafetyTest.ageOfAHoldIgnoresAStepOfTheClocks`.

**Cost.** Sometimes a second read. Each read is now the brief status, which is cheaper.
