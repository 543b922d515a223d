"""Nodes use a `host` that was edited in the cluster file, or refuse the file."""

import signal

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --shards 1")
    cluster.write_rows(1, 10)
    cluster.end_nodes(signal.SIGTERM, *cluster.list_names())
    cluster.file_path.write_text(cluster.file_path.read_text().replace("127.0.0.1", "127.0.0.2"))
    processes = [cluster.start_node(name) for name in cluster.list_names()]
    check_promise(
        poll_until(lambda: cluster.can_read_row() or any(process.poll() for process in processes), 40),
        "every node accepts the edited file, but the shard is unavailable after 40 s",
    )
