"""A reshard ends although the leaders of its two shards cannot reach each other."""

from regressions.cluster import Cluster
from regressions.faults import cut_link, prepare_firewall
from regressions.verdicts import check_promise, poll_until, wait_until


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --shards 2 --chunks 16")
    prepare_firewall(cluster)
    cluster.write_rows(1000, 100)
    leaders = ["server-1", "server-2"]
    wait_until(lambda: [shard["leader"] for shard in cluster.get_shards()] == leaders, "the preferred leaders")
    cut_link(cluster, *leaders)
    cluster.post_command("/v1/jobs", id="job", kind="reshard", range="0%..25%", to=[1])
    check_promise(poll_until(lambda: not cluster.is_job_running("job"), 60), "a reshard of 27 KiB did not end in 60 s")
