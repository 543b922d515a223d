"""Shards resume after a survivor crashes during the repair of a dead server. The crash may miss its moment."""

import re
import signal

from blackbox.clients.resp import ErrorReply
from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until, wait_until

SURVIVORS = ("server-1", "server-2", "server-3")
FOUR_VOTERS = re.compile(r"changes to voters \[(?:[^],]+,){3}")


def run_case(cluster: Cluster) -> None:
    def list_repairing_leaders() -> list[str]:
        return [name for name in SURVIVORS if FOUR_VOTERS.search(cluster.read_log(name))]

    def count_failed_reads() -> int:
        replies = cluster.execute_pipeline([("GET", f"row:{index}") for index in range(200)])
        return sum(isinstance(reply, ErrorReply) for reply in replies)

    cluster.start_cluster("--coordinators 1 --servers 4 --shards 24 --chunks 96 --stopped")
    cluster.write_rows(1000, 100)
    cluster.post_command("/v1/settings", repair_timeout_ms=10_000)
    cluster.end_nodes(signal.SIGKILL, "server-4")
    wait_until(list_repairing_leaders, "a membership of four voters", interval_s=0.001)
    leader = list_repairing_leaders()[0]
    survivor = next(name for name in SURVIVORS if name != leader)
    cluster.end_nodes(signal.SIGKILL, survivor)
    cluster.start_node(survivor)
    cluster.wait_until_listening(survivor)
    check_promise(poll_until(lambda: count_failed_reads() == 0, 45), "shards are unavailable 45 s after the restart")
