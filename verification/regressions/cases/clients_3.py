"""A running Java client follows the replacement of all coordinators, and then of a server."""

import subprocess
from pathlib import Path

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until, wait_until


def count_failed_writes(client: subprocess.Popen[str]) -> int:
    assert client.stdout
    print(file=client.stdin, flush=True)
    return int(client.stdout.readline())


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --shards 3")
    node_arguments = Path(f"/proc/{cluster.find_pid('server-1')}/cmdline").read_text().split("\0")
    home = next(argument for argument in node_arguments if argument.startswith("-Dshardfence.home=")).partition("=")[2]
    source = Path(__file__).with_suffix(".java")
    command = [node_arguments[0], "-cp", f"{home}/lib/*", str(source), str(cluster.file_path)]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    wait_until(lambda: count_failed_writes(client) == 0, "the client's first writes")
    cluster.replace_node("coordinator-1", "coordinator-2")
    wait_until(lambda: count_failed_writes(client) == 0, "writes after the coordinator's replacement")
    cluster.replace_node("server-1", "server-4")
    wait_until(lambda: any(shard["leader"] == "server-4" for shard in cluster.get_shards()), "server-4 to lead")
    check_promise(
        poll_until(lambda: count_failed_writes(client) == 0, 25),
        "the client still cannot write to the shard of server-4 after 25 s",
    )
