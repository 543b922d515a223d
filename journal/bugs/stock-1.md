# stock-1: the example alerts missed a dead server while the coordinator leader changed

**Found by** a model that ran Prometheus with `docs/operating/alerts.yaml`, beside a step-down every 3 s. In 330 s `ShardfenceNoSpareReplica` never fired, and `ShardfenceNoCoordinatorLeader` did.

**Cause.** Only the node that led at the instant of its scrape exported the cluster's metrics. Prometheus staggers its targets, so 41 of 105 queries found none, and each gap restarted the rule's `for` period.

**Fix.** Every coordinator asks the leader, with the usual retries, and exports the result. Three rules that did not aggregate over instances now do.
Bridging the gaps with `last_over_time` was rejected: it keeps old leaders' values, and every operator's own rules would need it too.

**Cost.** Two queries for each coordinator and scrape. A query that sums a cluster metric over instances counts it several times. Without a leader, a coordinator's scrape takes 2 s.

**Test.** `MetricsTest.everyCoordinatorExportsTheClusterMetrics`.
