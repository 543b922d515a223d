# Alerts that tell the truth

**Problem.** With every shard down and no coordinator quorum, the only alert said "Reads and writes go on". The metric of unavailable shards came from the coordinator leader, so it was absent exactly then.
A dead server raised nothing once its repair had ended.

| Choice | Rejected | Why |
|---|---|---|
| Each replica exports whether it leads, and the rule subtracts from the shard count | Each server counts its leaderless replicas | One cut-off server would report an outage, and a shard whose three servers are dead would report none. |
| That count is only the fallback | It replaces the coordinators' count | A failed scrape of one server would page someone. |
| `/ready` is a new route | `/health` or `PING` fail | `/health` is documented as 200 while the process runs, and a liveness probe would restart a cut-off node. |
| A router is ready if it hears the coordinator leader *or* most of its shards' leaders | It needs the coordinators | Their loss would take every router out of service while all shards serve. |
| Latency is measured in the routers and on the shards | Only one of them | Java clients pass no router, and a shard sees no retry or timeout. |
| Own buckets, two for each doubling, as `LongAdder`s in the routers | HdrHistogram, or the Prometheus client's histogram | The same counts must travel in heartbeats, from the core, which has no threads of its own and must stay deterministic. |
| "Before the job" is the last minute without background work | A value stored with each job | The balancer and repairs are no jobs, and followers can keep it without a log entry. |
| Nodes list the scrape targets | A generated file | It would be outdated by the first `node add`. |

**Found by the real Prometheus.** The first scrape configuration discovered no target: in 2.42, `http_sd_configs` sent no valid token until `authorization` had `type: Bearer`, which is the default elsewhere.

**Not done.** The dashboard's queries run against Prometheus in `PrometheusTest`, but Grafana itself has not loaded it. The cost of the latency counters was not measured. The timeouts of Java clients are in no metric.
