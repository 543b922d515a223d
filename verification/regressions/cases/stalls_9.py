"""`abort` keeps its timeout if the reply is late and another command has locked the cluster file."""

import fcntl
import signal
import threading
import time

from regressions.cluster import Cluster
from regressions.verdicts import check_promise

TIMEOUT_S = 10


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --servers 4 --shards 4 --stopped")
    cluster.require_command("node remove server-4 --id removal --timeout 180s")
    with open(f"{cluster.file_path}.lock", "ab") as lock_file:
        fcntl.lockf(lock_file, fcntl.LOCK_EX)
        cluster.signal_node("coordinator-1", signal.SIGSTOP)
        threading.Timer(TIMEOUT_S - 1.3, cluster.signal_node, ("coordinator-1", signal.SIGCONT)).start()
        start_time_s = time.monotonic()
        cluster.run_command(f"abort removal --timeout {TIMEOUT_S}s")
        duration_s = time.monotonic() - start_time_s
    check_promise(duration_s < TIMEOUT_S + 0.2, f"abort --timeout {TIMEOUT_S}s exited after {duration_s:.1f} s")
