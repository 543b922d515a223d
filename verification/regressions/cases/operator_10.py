"""A server that dies just before `shard add` can be removed, and the new shards form."""

import signal

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --servers 4 --shards 4")
    # Like a machine that has lost power, a paused process does not close its connections.
    cluster.signal_node("server-4", signal.SIGSTOP)
    cluster.post_command("/v1/shards", count=4)
    cluster.end_nodes(signal.SIGKILL, "server-4")
    cluster.require_command("node remove server-4 --timeout 180s")
    is_removed = poll_until(lambda: not cluster.get_node_status("server-4"), 75)
    forming_shards = [shard["shard"] for shard in cluster.get_shards() if shard["status"] == "forming"]
    check_promise(is_removed, f"after 75 s server-4 is not removed, and shards {forming_shards} are still forming")
