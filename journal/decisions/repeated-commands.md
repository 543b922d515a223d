# One test of exit code 75 for all commands

**Problem.** Repeating a command as exit code 75 asks must end in a definite and true outcome, and exit code 0 must mean that the job was done. Single commands had tests of that, but most had none with a lost reply, and few had one with each role.

**The test.** `CommandScenarios` has a use of each command that calls the cluster, and a check of its effect. `CommandScenariosTest` compares that table with picocli's commands.
`RepeatedCommandsTest` runs the table with each of the five roles on real processes with TLS. The first run of a command loses its first reply, and each repetition gets one reply more, until the exit code is definite.
A permitted role must then have the expected code and the effect. Any other must have exit code 3, the refusal of its role, and no effect.

| Way to lose a reply | Verdict |
|---|---|
| A proxy and a short `--timeout` | Not built. The client retries until its deadline, so each loss costs a timeout. Jobs inherit that timeout, and would fail on a slow machine. |
| A fake coordinator | Not built. It could not show that the job was done. |
| **The JDK's `CookieHandler` holds the reply, and an interrupt ends the call as its deadline would** | Chosen. It needs no hook in the product, works with TLS, and keeps the timeouts at 2 minutes. A role takes 15 to 40 s at a load average near 200. |

**Found.** The two faults of [exits-4](../bugs/exits-4.md). Reasoning about its interleavings found the second case of [exits-2](../bugs/exits-2.md).

**Accepted, as the manual describes them.**

- A repeated `user add` or `user rotate` exits 3 with `id_conflict`, because each run generates a password. The test requires that a password from an earlier run's output is valid.
- `health` and `node can-restart` exit 3 if the coordinators do not answer.

**Not covered.**

- Replies on the peer port, and calls that a command makes on other threads, as `credentials reload` does to each node.
- The cluster has one coordinator and is healthy. So `step-down` and `repair approve` end in a true refusal, and `recover` runs only with `--resume-history`.
- Each command runs with one set of options.
