"""A server that starts on a full disk stays up, and serves once there is space."""

import os
import shutil
import signal
import subprocess
from contextlib import suppress

from regressions.cluster import Cluster
from regressions.faults import move_to_small_disk
from regressions.verdicts import check_promise, poll_until, require_setup, wait_until

DISK_SIZE_MIB = 128
# The first starts free blocks by truncating files, which can suffice for them.
START_COUNT = 8


def count_waits(cluster: Cluster) -> int:
    return (cluster.directory / "logs" / "server-1.log").read_text().count("the disk is full, so the node starts again")


def start_server(cluster: Cluster) -> subprocess.Popen[bytes]:
    """Returns when server-1 listens, waits for space or has exited."""
    wait_count = count_waits(cluster)
    process = cluster.start_node("server-1")
    poll_until(
        lambda: process.poll() is not None
        or count_waits(cluster) > wait_count
        or cluster.execute_pipeline([("PING",)]) == ["PONG"],
        60,
    )
    return process


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --servers 1 --shards 1 --replicas 1")
    cluster.write_rows(1, 10)
    mount_point = move_to_small_disk(cluster, DISK_SIZE_MIB, "server-1")
    cluster.end_nodes(signal.SIGTERM, "server-1")
    for index in range(START_COUNT):
        # With these links, deleting a file frees no block, as if another program took it at once.
        shutil.copytree(mount_point / "server-1", mount_point / f"links-{index}", copy_function=os.link)
        with suppress(OSError):
            (mount_point / "filler").write_bytes(bytes(DISK_SIZE_MIB << 20))
        process = start_server(cluster)
        last_line = (cluster.directory / "logs" / "server-1.log").read_text().splitlines()[-1]
        check_promise(process.poll() is None, f"server-1 exited with {process.returncode}: {last_line}")
        if index + 1 < START_COUNT:
            process.kill()
            process.wait()
    require_setup(count_waits(cluster) > 0, "no start ran out of space")
    (mount_point / "filler").unlink()
    wait_until(cluster.can_read_row, "the row that was written before the disk filled")
