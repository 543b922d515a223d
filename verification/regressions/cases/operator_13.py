"""A server that is added under the name of one that was removed over HTTP joins the cluster."""

import shutil
import signal

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until, wait_until


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --servers 2 --replicas 1 --shards 1")
    cluster.post_command("/v1/nodes", remove="server-2")
    wait_until(lambda: not cluster.get_node_status("server-2"), "the removal of server-2")
    cluster.end_nodes(signal.SIGTERM, "server-2")
    shutil.rmtree(cluster.get_node("server-2").data_directory)
    cluster.require_command("node add server-2")
    cluster.start_node("server-2")
    cluster.wait_until_listening("server-2")
    check_promise(
        poll_until(lambda: cluster.get_node_status("server-2")["alive"], 20), "server-2 runs, but is down after 20 s"
    )
