# First contact on two cores

## Problem

`scripts/test` had never been seen to finish on 2 cores, and nobody had followed the systemd instructions.

## Method

The README's two commands ran from a fresh clone, as an unprivileged user with an empty home directory and so an empty
Maven cache, on 2 cores of an AMD EPYC machine (`taskset`). Spin, Chromium and `redis-cli` were not installed. Other work
shared the machine and its disk.

| Commit | `./shardfence demo`, with the build | `scripts/test` |
|---|---|---|
| ebdf874 | Passed, 93 s | Passed, 1,135 s |
| c1b65cf | Passed, 104 s | Passed, 1,093 s |
| 4489eef, at a load average of about 65 | Passed, 115 s | Passed, 1,302 s |

Of the 1,135 s, module `cli` took 394, the archive's demo and black-box check 194, `simulator` 161 and `model` 130. Those
start real clusters or search states, so nothing was cut.

The operator commands of the manual then ran on a local cluster, and on the deployment guide's TLS cluster with its seven
hosts as loopback addresses. So did the nightly script, the two Java examples, and `promtool` on the alerts. A cluster and
credentials written by ebdf874 still worked after the changes below.

The unit passed `systemd-analyze verify`. The guide's installation steps and the unit's `ExecStart` ran in a private
mount namespace, as the unit's user. The machine runs no systemd, so the unit's sandbox and restart settings were not
exercised. The benchmark commands and the long black-box scenarios were not run.

## Defaults that relied on a warning or on luck

| Finding | Fix |
|---|---|
| `init` wrote `ca.key` into `credentials/`, and told the operator to copy that directory without it. | The key is written beside the cluster file. Since the two can now be replaced separately, renewal checks that the key matches `ca.crt`. |
| The unit told the operator to set `--bootstrap` and remove it later. Left in place, it lets coordinators with empty disks found a second group. | The first start consumes a marker file. Refusing `--bootstrap` on a used directory was rejected: it would turn the first crash into a failed restart. |
| With hosts in zones a, a, a, b and c, `init` put three of five coordinators in zone a, silently. | It chooses three coordinators there, one in each zone. |
| Data directories had mode 755, so every local user could read the rows. Snapshots already had 600. | New ones have mode 700. |

## Errors and instructions

| Finding | Fix |
|---|---|
| Nothing checked for Python, which is first needed after all Java tests, or for a compiler in the JRE. The other tools were reported one at a time. | `install-tools` lists every missing toolchain first. The launcher uses it for the JDK and Maven. |
| After a first start without `--bootstrap`, `status` said to start coordinators that were running. | It says that the log is empty, and names `--bootstrap` for a new cluster. |
| The rolling restart relied on `status`, which said `all up` just after a server had exited: heartbeats count for 2 s. | The guide polls `/v1/node` on the restarted node. |
| The unit had no installation steps, although it needs a user, file ownership and `--data-root`. | The deployment guide has them. |
| `--stop-grace 100ms` failed with "not a long". It was the only duration without a unit. | It takes a unit. |
| `recover` asked for confirmation without saying that nothing was waiting. `local up` said "Restarting" for a running cluster. Renewal did not mention the client certificate. | The messages say so. |
| On a host without a MAC address, every node and backup logged a Netty warning. | That logger reports only errors. |
| The manual named a Maven artifact that is not published. | It names the jars. |

## Not changed

- Node.js 20 is checked, not installed: Debian 12 has version 18, and both Redis client libraries require 20.
- `--data-root` defaults to a directory beside the cluster file, which the unit makes read-only. An absolute default would
  break unprivileged use, and the node fails at its first start with the path in the message.
- `init` only warns if a repeated host gets two replicas of a shard. The operator has to ask for that by repeating it.
