"""Coordinators that get empty or older disks during moves are recovered, and no acknowledged write is lost."""

import shutil
import signal

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, require_setup, wait_until
from regressions.write_load import WriteLoad

MIN_ROW_COUNT = 500
# The first word is the fault of all coordinators, and the second that of the recovery.
ROUNDS = [
    ("empty", "none"),
    ("old", "restarted-coordinators"),
    ("empty", "dead-server"),
    ("empty", "restarted-coordinators"),
    ("old", "restarted-servers"),
]


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 3 --servers 4 --shards 4 --chunks 4096")
    load = WriteLoad(cluster, updates_per_batch=500, batch_interval_s=0.02)
    with load.run_in_background():
        wait_until(lambda: len(load.acknowledged_versions) >= MIN_ROW_COUNT, "the first writes")
        for number, (disks, fault) in enumerate(ROUNDS):
            lose_coordinators(cluster, number, disks)
            recover_coordinators(cluster, fault)
            load.check_server("server-2")
    cluster.require_command("reshard --range 0%..100% --to 0 --wait")
    load.check_server("server-2")


def lose_coordinators(cluster: Cluster, number: int, disks: str) -> None:
    """Ends them while the balancer returns the chunks of a reshard. Older disks also lack an acknowledged stop."""
    names = cluster.list_names("coordinator")
    data_directory = cluster.directory / "data"
    copy_directory = cluster.scratch_directory / f"round-{number}"
    if disks == "old":
        cluster.end_nodes(signal.SIGKILL, *names)
        for name in names:
            shutil.copytree(data_directory / name, copy_directory / name)
            cluster.start_node(name)
    cluster.require_command(f"reshard --id job-{number} --range 0%..100% --to {number % 4} --wait --timeout 2m")
    moves_committed = cluster.send_request("/v1/status")["moves_committed"]
    cluster.post_command(f"/v1/rules/job-{number}/remove")
    wait_until(lambda: cluster.send_request("/v1/status")["moves_committed"] > moves_committed, "the balancer's moves")
    if disks == "old":
        cluster.post_command("/v1/stop")
    cluster.end_nodes(signal.SIGKILL, *names)
    for name in names:
        shutil.rmtree(data_directory / name)
        if disks == "old":
            shutil.copytree(copy_directory / name, data_directory / name)
        cluster.start_node(name)


def recover_coordinators(cluster: Cluster, fault: str) -> None:
    if fault == "dead-server":
        cluster.end_nodes(signal.SIGKILL, "server-4")
    elif fault == "restarted-servers":
        restart_nodes(cluster, signal.SIGTERM, cluster.list_names("server"))
    elif fault == "restarted-coordinators":
        parent_id = read_history_id(cluster, "server-1")
        names = cluster.list_names("coordinator")
        with cluster.cli.start_command("recover", "--coordinators", "--timeout", "2m"):
            wait_until(
                lambda: all(read_history_id(cluster, name) not in (None, parent_id) for name in names),
                "the new history",
            )
        restart_nodes(cluster, signal.SIGKILL, names)
    result = cluster.run_command("recover --coordinators --timeout 90s")
    check_promise(result.exit_code == 0, f"the recovery exited {result.exit_code}: {result.reply} {result.stderr}")
    require_setup(result.reply and result.reply["held"], f"the recovery placed no hold: {result.reply}")
    print(f"recovered beside the fault {fault}: {result.reply}")
    cluster.require_command("start --hold recovery")
    if fault == "dead-server":
        cluster.start_node("server-4")
    cluster.wait_until_healthy()


def restart_nodes(cluster: Cluster, signal_number: signal.Signals, names: list[str]) -> None:
    cluster.end_nodes(signal_number, *names)
    for name in names:
        cluster.start_node(name)


def read_history_id(cluster: Cluster, name: str) -> object:
    _, reply = cluster.http.send_request(cluster.get_node(name), "/v1/node", None)
    return (reply or {}).get("history_id")
