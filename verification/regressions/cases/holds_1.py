"""After SIGTERM to its process group, `hold-while` keeps the hold until a tool in another session has ended."""

import os
import signal
import subprocess
import sys

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until, wait_until

SCRIPT = "import subprocess, sys; subprocess.run(sys.argv[1:], start_new_session=True)"
TOOL = 'sleep 2; touch "$0/started"; while [ ! -e "$0/released" ]; do sleep 0.1; done; touch "$0/snapshot"'


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --servers 1 --replicas 1 --shards 2")
    directory = cluster.scratch_directory
    script = [sys.executable, "-c", SCRIPT, "sh", "-c", TOOL, str(directory)]
    process = subprocess.Popen([str(cluster.cli.launcher), "hold-while", "--", *script], start_new_session=True)
    wait_until((directory / "started").exists, "the start of the tool")
    os.killpg(process.pid, signal.SIGTERM)
    if poll_until(lambda: not cluster.send_request("/v1/status")["holds"], 30):
        (directory / "released").touch()
        check_promise(not poll_until((directory / "snapshot").exists, 5), "the tool ran on after the hold's release")
