"""A restore ends although one server's mount of the repository hangs."""

import os
import signal
import sys

from regressions.cluster import Cluster
from regressions.faults import run_system_command
from regressions.verdicts import check_promise, poll_until, require_setup, wait_until

# Mounts a FUSE file system whose daemon never answers, like a hard NFS mount without its server, and runs the node.
HUNG_MOUNT_SCRIPT = """
import ctypes, os, sys
descriptor = os.open("/dev/fuse", os.O_RDWR)
os.set_inheritable(descriptor, True)
options = b"fd=%d,rootmode=40000,user_id=0,group_id=0" % descriptor
assert ctypes.CDLL(None).mount(b"hung", sys.argv[1].encode(), b"fuse", 0, options) == 0
os.execvp(sys.argv[2], sys.argv[2:])
"""


def run_case(cluster: Cluster) -> None:
    repository = cluster.scratch_directory / "repository"
    cluster.start_cluster("--coordinators 1 --shards 3")
    cluster.write_rows(1000, 10)
    cluster.require_command("backup --repository", repository)
    deletions: list[tuple[str, ...]] = [("DEL", f"row:{index}") for index in range(1000)]
    wait_until(lambda: set(cluster.execute_pipeline(deletions)) == {0}, "the deletion of all rows")
    wrapper = ["unshare", "--mount", sys.executable, "-c", HUNG_MOUNT_SCRIPT, repository]
    run_system_command(*wrapper, "true")
    cluster.end_nodes(signal.SIGTERM, "server-1")
    cluster.start_node("server-1", wrapper=wrapper)
    cluster.wait_until_listening("server-1")
    cluster.wait_until_healthy()
    with cluster.cli.start_command("restore", "--repository", repository) as restore:
        check_promise(poll_until(lambda: restore.poll() is not None, 120), "a restore of 1,000 rows hangs for 120 s")
        require_setup(restore.returncode == 0, f"restore exited with {restore.returncode}")
