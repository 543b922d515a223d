"""After a power cut that one of three servers does not survive, the other two serve."""

import signal

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--shards 1")
    cluster.write_rows(1, 10)
    cluster.end_nodes(signal.SIGKILL, *cluster.list_names())
    for name in *cluster.list_names("coordinator"), "server-1", "server-2":
        cluster.start_node(name)
    cluster.wait_until_listening("server-1", "server-2")
    check_promise(poll_until(cluster.can_read_row, 75), "the shard is unavailable 75 s after the restart")
