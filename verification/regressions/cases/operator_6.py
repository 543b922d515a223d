"""A server that was down while the coordinators were replaced rejoins through its updated cluster file."""

import signal

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until, require_setup


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --servers 2 --shards 1 --replicas 1 --stopped")
    cluster.end_nodes(signal.SIGTERM, "server-2")
    cluster.replace_node("coordinator-1", "coordinator-2")
    server = cluster.start_node("server-2")
    has_rejoined = poll_until(lambda: cluster.get_node_status("server-2")["alive"], 30)
    require_setup(server.poll() is None, f"server-2 exited with {server.returncode}")
    check_promise(has_rejoined, "server-2 runs, but is down for the coordinators after 30 s")
