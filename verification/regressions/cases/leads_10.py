"""A replayed `node add` does not put a removed node back into the cluster file."""

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, require_setup


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --servers 1 --replicas 1 --shards 1")
    add_command = "node add server-2 --peer-port 7001 --http-port 7002 --resp-port 7003 --id add"
    cluster.require_command(add_command)
    cluster.require_command("node remove server-2 --wait --timeout 180s")
    cluster.require_command("node add server-3")
    require_setup("name: server-2" not in cluster.file_path.read_text(), "the cluster file still lists server-2")
    cluster.run_command(add_command)
    check_promise("name: server-2" not in cluster.file_path.read_text(), "the cluster file lists the removed server-2")
