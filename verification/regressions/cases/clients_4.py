"""After SIGTERM to all servers beside a client that reads no replies, two of the three serve again."""

import signal
from contextlib import closing

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --shards 1")
    cluster.write_rows(1, 100_000)
    with closing(cluster.connect_resp()) as client:
        client.send_pipeline([("GET", "row:0")] * 400)
        client.read_reply()
        cluster.end_nodes(signal.SIGTERM, *cluster.list_names("server"))
    cluster.start_node("server-1")
    cluster.start_node("server-2")
    cluster.wait_until_listening("server-1", "server-2")
    check_promise(poll_until(cluster.can_read_row, 30), "the shard is unavailable 30 s after the restart")
