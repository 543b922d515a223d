"""`local up` succeeds although a replaced node cannot start."""

import signal

from regressions.cluster import Cluster
from regressions.verdicts import check_promise


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --servers 3 --shards 2")
    cluster.end_nodes(signal.SIGKILL, "server-3")
    (cluster.get_node("server-3").data_directory / "identity.properties").write_bytes(b"")
    cluster.require_command("node replace server-3 server-4 --timeout 180s")
    cluster.end_nodes(signal.SIGTERM, "coordinator-1", "server-1", "server-2")
    result = cluster.run_command("local up --dir", cluster.directory)
    check_promise(result.exit_code == 0, f"local up returned {result}")
