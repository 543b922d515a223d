"""A second process that starts from a copy of a running server's directory does not disturb that server."""

import re
import shutil
import signal
import subprocess

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until, wait_until

SERVER = "server-3"
PORT_OFFSET = 100
WRITES: list[tuple[str, ...]] = [("SET", f"row:{index}", "value") for index in range(30)]


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --servers 3 --shards 3 --stopped")
    wait_until(lambda: set(cluster.execute_pipeline(WRITES, SERVER)) == {"OK"}, "the first writes")
    copy_directory = cluster.scratch_directory / "copy"
    cluster.signal_node(SERVER, signal.SIGSTOP)
    shutil.copytree(cluster.directory, copy_directory, ignore=shutil.ignore_patterns("coordinator-*", "server-[12]"))
    cluster.signal_node(SERVER, signal.SIGCONT)
    wait_until(lambda: set(cluster.execute_pipeline(WRITES, SERVER)) == {"OK"}, "the writes after the copy")

    lines = [
        re.sub(r"(?<=port: )\d+", lambda port: str(int(port[0]) + PORT_OFFSET), line) if SERVER in line else line
        for line in cluster.file_path.read_text().replace(str(cluster.directory), str(copy_directory)).splitlines()
    ]
    copy_file = copy_directory / "cluster.yaml"
    copy_file.write_text("\n".join(lines))
    subprocess.Popen(
        [cluster.cli.launcher, "server", "--node", SERVER, "--cluster", copy_file],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )

    is_disturbed = poll_until(lambda: set(cluster.execute_pipeline(WRITES, SERVER)) != {"OK"}, 30)
    check_promise(not is_disturbed, f"writes through {SERVER} failed beside its copy")
