"""A sole replica whose newest log segment was truncated refuses to start, or serves every acknowledged row."""

import os
import signal

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, wait_until

SERVER = "server-1"
LAST_VALUE = "the last acknowledged value"


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --servers 1 --replicas 1 --shards 1 --chunks 4 --stopped")
    cluster.write_rows(1, 10)
    wait_until(lambda: cluster.execute_pipeline([("SET", "last", LAST_VALUE)]) == ["OK"], "the last write")
    cluster.end_nodes(signal.SIGKILL, SERVER)

    segment = max((cluster.get_node(SERVER).data_directory / "log").glob("*.log"))
    # If a flush has just removed the write's segment, nothing is truncated and the bug does not show.
    if (value_offset := segment.read_bytes().find(LAST_VALUE.encode())) > 0:
        os.truncate(segment, value_offset)
    process = cluster.start_node(SERVER)

    wait_until(lambda: process.poll() is not None or cluster.can_read_row(), f"the exit of {SERVER}, or a read")
    is_lost = cluster.execute_pipeline([("GET", "last")]) == [None]
    check_promise(not is_lost, "an acknowledged row reads as absent, and the start reported no corruption")
