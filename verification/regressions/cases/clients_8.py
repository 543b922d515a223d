"""A router that reaches both followers of a shard, but not its leader, serves that shard."""

from regressions.cluster import Cluster
from regressions.faults import cut_link, prepare_firewall
from regressions.verdicts import check_promise, poll_until, wait_until


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --servers 4 --shards 1 --stopped")
    prepare_firewall(cluster)
    cluster.write_rows(1, 10)
    replicas = cluster.get_shards()[0]["replicas"]
    router = next(name for name in cluster.list_names("server") if name not in replicas)
    poll_until(lambda: cluster.get_shards()[0]["leader"] == replicas[0], 90)
    wait_until(lambda: cluster.can_read_row(router), f"a read through {router}")
    cut_link(cluster, router, replicas[0])
    check_promise(poll_until(lambda: cluster.can_read_row(router), 45), f"no GET through {router} succeeded in 45 s")
