"""Volumes that are copied under load, beside a dead server, keep every earlier write in each of two restores."""

import random
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from blackbox.clients.resp import ErrorReply
from regressions.cluster import Cluster
from regressions.verdicts import check_promise, wait_until

DEAD_SERVER = "server-4"
BATCH_ROW_COUNT = 50
MAX_READ_ATTEMPT_COUNT = 5

# The copy of a paused process's directory stands in for an atomic snapshot. The arguments are PID SOURCE TARGET, repeated.
COPY_SCRIPT = """
import os, shutil, signal, sys, time
for pid, source, target in zip(*[iter(sys.argv[1:])] * 3):
    os.kill(int(pid), signal.SIGSTOP)
    while any("State:\\tT" not in open(f"/proc/{pid}/task/{task}/status").read() for task in os.listdir(f"/proc/{pid}/task")):
        time.sleep(0.01)
    shutil.copytree(source, target)
    os.kill(int(pid), signal.SIGCONT)
"""


def write_until_stopped(cluster: Cluster, acknowledged_keys: list[str], stopped: Event) -> None:
    batch_index = 0
    while not stopped.is_set():
        keys = [f"row:{batch_index}:{index}" for index in range(BATCH_ROW_COUNT)]
        replies = cluster.execute_pipeline([("SET", key, key) for key in keys], f"server-{batch_index % 3 + 1}")
        acknowledged_keys.extend(key for key, reply in zip(keys, replies) if reply == "OK")
        batch_index += 1


def take_snapshots(cluster: Cluster, names: list[str]) -> list[str]:
    """Returns the keys that were acknowledged before the window."""
    arguments: list[object] = []
    for name in names:
        arguments += [cluster.find_pid(name), cluster.get_node(name).data_directory, cluster.scratch_directory / name]
    acknowledged_keys: list[str] = []
    stopped = Event()
    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(write_until_stopped, cluster, acknowledged_keys, stopped)
        try:
            wait_until(lambda: len(acknowledged_keys) >= 2_000, "the first writes")
            promised_keys = list(acknowledged_keys)
            script = cluster.scratch_directory / "copy_volumes.py"
            script.write_text(COPY_SCRIPT)
            command = [cluster.cli.launcher, "hold-while", "--", sys.executable, script, *arguments]
            check_promise(subprocess.run(list(map(str, command)), check=False).returncode == 0, "hold-while failed")
        finally:
            stopped.set()
    writer.result()
    return promised_keys


def restore_volumes(cluster: Cluster, names: list[str]) -> str:
    """Returns the new history's id."""
    cluster.end_nodes(signal.SIGKILL, *[name for name in cluster.list_names() if cluster.find_pid(name)])
    for name in names:
        shutil.rmtree(cluster.get_node(name).data_directory)
        shutil.copytree(cluster.scratch_directory / name, cluster.get_node(name).data_directory)
    for name in [DEAD_SERVER, *reversed(names)]:
        cluster.start_node(name)
    wait_until(
        lambda: all(cluster.http.send_request(node, "/v1/node")[0] == 200 for node in cluster.file.nodes), "the nodes"
    )
    check_promise(not cluster.can_read_row(DEAD_SERVER), "a node answered before restore --volumes")
    restore = cluster.run_command("restore --volumes --timeout 2m")
    check_promise(restore.exit_code == 0, f"restore --volumes returned {restore}")
    outcome = (restore.reply or {})["outcome"]
    check_promise(outcome["excluded_nodes"] == [DEAD_SERVER], f"the outcome is {outcome}")
    return str(outcome["history_id"])


def read_values(cluster: Cluster, keys: list[str]) -> list[object]:
    """Repeats a read that is UNAVAILABLE a few times, because an election can fail a read at any time."""
    replies: dict[str, object] = {}
    pending_keys = keys
    for _attempt in range(MAX_READ_ATTEMPT_COUNT):
        replies.update(zip(pending_keys, cluster.execute_pipeline([("GET", key) for key in pending_keys])))
        pending_keys = [
            key
            for key, reply in replies.items()
            if isinstance(reply, ErrorReply) and reply.message.startswith("UNAVAILABLE")
        ]
        if not pending_keys:
            break
    return [replies[key] for key in keys]


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--servers 4 --shards 6")
    cluster.write_rows(1, 10)
    cluster.require_command("balancer set --repair-timeout 1h")
    cluster.end_nodes(signal.SIGKILL, DEAD_SERVER)
    names = [name for name in cluster.list_names() if name != DEAD_SERVER]
    random.Random(1).shuffle(names)
    promised_keys = take_snapshots(cluster, names)
    history_ids = set()
    for _drill in range(2):
        cluster.write_rows(1, 10, "discarded:")
        history_ids.add(restore_volumes(cluster, names))
        values = read_values(cluster, ["discarded:0", *promised_keys])
        wrong = [(key, value) for key, value in zip(promised_keys, values[1:]) if key != value]
        check_promise(not wrong and values[0] is None, f"the later row is {values[0]}, and these are wrong: {wrong[:5]}")
    check_promise(len(history_ids) == 2, f"two restores began the histories {history_ids}")
