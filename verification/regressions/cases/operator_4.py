"""`local up` starts a server whose removal is unfinished."""

import signal

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until, wait_until


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --servers 4 --shards 4 --stopped")
    cluster.require_command("node remove server-4 --timeout 180s")
    cluster.end_nodes(signal.SIGKILL, *cluster.list_names())
    with cluster.cli.start_command("local", "up", "--dir", cluster.directory):
        wait_until(lambda: cluster.find_pid("server-3"), "the start of server-3")
        check_promise(poll_until(lambda: cluster.find_pid("server-4"), 20), "local up did not start server-4 in 20 s")
