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
