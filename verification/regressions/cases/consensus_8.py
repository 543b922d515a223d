"""A group with an old disk and damaged stores does not resume without the last write before the damage."""

import shutil
import signal
import struct
from pathlib import Path

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until, require_setup

LAST_VALUE = "the last acknowledged value"
RECORD_HEADER_BYTES = 29


def truncate_after_last_write(segment: Path) -> None:
    """Leaves the log as a power cut does between the write and the record of its commit, and damages its first record."""
    content = bytearray(segment.read_bytes())
    value_offset = content.index(LAST_VALUE.encode())
    end_offset = 0
    while end_offset <= value_offset:
        end_offset += RECORD_HEADER_BYTES + struct.unpack_from(">I", content, end_offset + 4)[0]
    content[0] ^= 1
    segment.write_bytes(content[:end_offset])


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --shards 1 --stopped")
    data_directory = cluster.directory / "data"
    cluster.write_rows(1, 10)
    cluster.end_nodes(signal.SIGKILL, "server-2")
    old_disk = shutil.copytree(data_directory / "server-2", cluster.directory / "old-disk")
    cluster.start_node("server-2")
    cluster.wait_until_listening("server-2")
    cluster.wait_until_healthy()
    cluster.end_nodes(signal.SIGKILL, "server-3")
    is_written = poll_until(lambda: cluster.execute_pipeline([("SET", "last", LAST_VALUE)]) == ["OK"], 60)
    require_setup(is_written, "the last write was not acknowledged")
    cluster.end_nodes(signal.SIGKILL, "server-1", "server-2")

    shutil.rmtree(data_directory / "server-2")
    shutil.move(old_disk, data_directory / "server-2")
    shutil.rmtree(data_directory / "server-1" / "state")
    truncate_after_last_write(max((data_directory / "server-1" / "log").glob("*.log")))
    for name in cluster.list_names("server"):
        cluster.start_node(name)

    is_lost = poll_until(lambda: cluster.execute_pipeline([("GET", "last")]) == [None], 60)
    check_promise(not is_lost, "an acknowledged row reads as absent, although damaged/ holds its entry")
