# The web page, the archive and the systemd unit

## The page

0.3.0 showed the API's lists, cut at 25 rows. With 200 shards without a spare it named 24, and it omitted forecasts, ended jobs and servers.

| Decision | Alternative | Why |
|---|---|---|
| One row for each kind of problem, computed from `/v1/shards` | A longer list from `status.problems` | That list ends at 100. A fixture with 68 dead servers, 200 impaired shards and 200 waiting replicas now gives 7 rows. |
| Queries carry `timeout_ms=2500` | A second request to `/health` | The node's default of 5 s exceeded the browser's 4 s, so a lost quorum looked like a dead node. The 503 also carries the remedies of waiting replicas. |
| The page remembers the cursor of the penultimate page of jobs | A new route that lists the newest first | No API change, and two requests for each refresh. The first load reads every page, and a job that 200 later ones follow is not listed when it ends. |
| Table rows become labelled blocks below 760 px | Horizontal scrolling, as before | The release command was off screen. |
| A click selects the nearest bar | A handler on each bar | At 400 shards on a phone a bar is under one pixel wide. |

The header used to print `idle_reason`, or else "Moving chunks". Neither describes replica moves, and `balanced` stays true until a dead server's repair
begins. It now begins with availability, and claims a move only if one is in flight.

## The archive

The check found 17 dead links, 8 README commands that did not exist, and 44 unlisted jars in 0.3.0. Shipping the link targets (0.5 MB) and a
symbolic link was simpler than rewriting the manual during packaging. `license-maven-plugin` lists the dependencies. Its goal that downloads
licence texts was not used: a build would depend on many web sites, and it cannot see what RocksDB links statically. The texts that the jars lack
are committed. Their copyright lines come from the libraries' source headers and from Debian 12's packages, which are of older versions.

## The unit

`systemd-analyze security --offline=true` gives 1.8, against 8.5 before. A `UMask` was dropped, because other users must read
the backups that servers write. `ProtectSystem=strict` would break data directories on other mounts, so it is left to a drop-in.
The unit was not started under systemd. Under `strace`, a cluster's start, writes, a reshard and its shutdown used 101 system calls, all in `@system-service`.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/monitoring.md) has the outline.

Every coordinator serves a read-only page at `/` on its HTTP port (`shardfence local nodes --dir D` lists the ports). It loads nothing from
outside the cluster, and fits a phone. With credentials, trust the cluster's CA certificate in the browser, and enter the read-only token in the page.

![The web page during a rebalance and a reshard.](../../docs/operating/web-page.png)

| Question | Answer |
|---|---|
| Is my data available? | **Unavailable** if a shard cannot acknowledge a write. **Degraded** if a node is down or a replica is not usable. |
| Is it safe to snapshot? | **Safe** only while an acknowledged stop is in effect and every shard serves. |
| When will this finish? | The [forecast](../../docs/concepts/balancer.md#progress) of the running job or rebalance that ends last, and what it waits for. Repairs and other replica moves share one forecast. |
| What needs me? | Groups with an unusable replica, nodes that are down, disks at 90% or more of their usable space, replicas that wait for recovery, scrub findings, failed scheduled backups, holds older than 6 hours, and every failure or warning of `health`. |

**Users' latency** shows whether a job hurts: the median and p99 of the last 10 s, beside those of the last minute in which no job, move or repair ran. Redis clients are
timed in the routers, with all retries. All clients, Java included, are timed on the shards, in whole milliseconds and without the time that refused attempts cost.
A coordinator that started during the job has no figures from before it.

The page also has the running and the last backup, the holds with their expiry and the command that releases each, work in progress, jobs that ended (among the latest 100 to 200), a timeline of
commits, stops, aborts and leader changes, the load per shard, every node, every shard, and the first 100 moves with what each waits for. Nodes and shards with a problem
come first. A table shows 10 rows until you expand it, and a click on a heading sorts it. For a chart's details, click or tap a bar, or use the left and right arrow keys.

When a refresh fails or the data is 3 s old, the page dims, shows the age, and changes all four answers to **Unknown**. It says whether the
node itself does not answer, or has no reply from a coordinator leader.
