"""A shard resumes after a crash of one server, long after another was stopped with SIGTERM."""

import signal

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --shards 1")
    cluster.end_nodes(signal.SIGTERM, "server-3")
    # The timeout exceeds both revocation timeouts.
    poll_until(lambda: all("no longer needs" in cluster.read_log(name) for name in ("server-1", "server-2")), 150)
    cluster.write_rows(1, 10)
    cluster.end_nodes(signal.SIGKILL, "server-2")
    cluster.start_node("server-2")
    cluster.wait_until_listening("server-2")
    check_promise(poll_until(cluster.can_read_row, 30), "the shard is unavailable 30 s after the restart")
