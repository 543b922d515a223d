# Parallel CI

## The problem

CI took 33 minutes on 32 cores, and stopped at its first failure. It was one Maven run without threads, in which the process tests
had three forks, followed by the archive and the known issues. Its work is about 10,000 CPU-seconds, or little more than 5 minutes of that machine.

## Options

| Option | Verdict |
|---|---|
| `mvn -T` | Not run. A module's tests still wait for those of its dependencies, so `cli` would follow the simulator, which follows the model. A failure skips every dependent module. |
| One pool of all test classes, through JUnit's console launcher | Not run. It balances best, but needs a second copy of Surefire's configuration and a file of durations. |
| One build, then one Maven process for each module, beside the other stages | Chosen. It costs about 10 CPU-seconds a module. |

Maven 3.8 resolves a sibling module to its classes only if the phase `compile` has run in the same session. So each stage runs that
phase with its goals skipped, and names its own test classes. Lint compiles into `target/lint`, and is off the critical path.

## The first run

The machine was shared, at a load of 100 to 220, so the wall times are upper bounds. The run took 14.2 minutes, of which the build took 57 s.

| Stage | Seconds | CPU-seconds |
|---|---|---|
| `cli`, with 10 forks | 431 | 4,480 |
| `verification/simulator` | 659 | 2,349 |
| `archive` | 546 | 678 |
| `verification/model` | 433 | 602 |
| `lint` | 616 | 431 |
| `core/coordinator`, `core/raft` | 438, 491 | 382, 252 |
| `regressions` | 179 | Unknown: the processes of a PID namespace are not counted |
| The other 18 | 0 to 186 | 630 |

- The guess that a process test mostly waits, and takes one core, was wrong: it took up to two. `cli` now has 8 forks.
- Lint is a chain of modules, so threads do not shorten it. It had started last and ended last, and now starts at once.
- One test of 2,700 failed. `SecureClusterTest` had waited only until its nodes listened, so its first request raced with the first
  election. Its setup now waits for a leader.

## The second run

It ran on a commit with faults of its own, at a mean load of 100, and used at most 84 GiB together with the machine's other work. The
simulator ended after 10.3 minutes, the last finishing test of `cli` after 10.5, and lint, which failed and so ran twice, after 12.0.
No run on an idle machine was made. It showed four ways in which a failure still hid others:

| Failure | Hid | Now |
|---|---|---|
| Two process tests blocked for ever in a read | The whole summary | A test of `cli` times out after 10 minutes, on its own thread. |
| A finding of Error Prone in `protocol` | Those of all other modules | `scripts/lint` then builds again without fatal findings, and lists all. |
| A dead link | The demo and the black-box check | `scripts/test-package` goes on. |
| An outdated list of known issues | Every case of `regressions` | The cases run. |

An ordinary user on 2 cores ran the demo, and the stages of two modules, from a fresh clone with no Maven repository and no `.tools`.
The whole suite was not run there.

## Ports and seeds

`UpgradeTest` used the ports of its fixtures, `S3Server` closed ephemeral ports before SeaweedFS bound them, and `SecureClusterTest` and
the black-box check probed ports without reserving them. All now use the reservation of `Ports`, a UDP socket on a block's first port.

`SeedsTest` ran 40 random seeds. About one seed in 100,000 fails, so those found little, and a commit's result did not repeat. The 40 seeds are now fixed.

## The archive's stage starts late

In two runs, at load averages of 180 and 260 on 32 cores, the black-box check failed on one request: its first `SET` of 1 MiB, or the `DEL` after it, ended `UNKNOWN` on nodes that had just started. Both runs shared the machine with other tests.
At a load of 100 that `SET` takes 0.7 to 1.0 s of its 1.8, and 0.55 without router threads, whose priority is lower. The check is unchanged, and its stage now starts after the other long ones.
