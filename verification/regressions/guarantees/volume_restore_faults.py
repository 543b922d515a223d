"""Restores of volumes that are interrupted, or that some nodes miss, lose no write and leave one history that answers."""

import shutil
import signal
import time

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until, wait_until
from regressions.volume_drill import VolumeDrill

SERVERS = ["server-1", "server-2", "server-3", "server-4"]
RESTORE_COMMAND = "restore --volumes --timeout 2m"


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--servers 4 --shards 4 --chunks 32")
    cluster.require_command("balancer set --repair-timeout 1h")
    drill = VolumeDrill(cluster, seed=1)
    with drill.run_load():
        for run_round in (interrupt_restore, restore_unmarked_beside_paused_servers, restore_beside_paused_later_servers):
            run_round(drill)
            cluster.require_command("start --all")
            drill.wait_for_writes()
            drill.check_rows(SERVERS)
    repository = cluster.scratch_directory / "repository"
    drill.check_command(f"backup --repository {repository} --new-repository --timeout 2m", 0)
    cluster.end_nodes(signal.SIGKILL, *cluster.list_names())
    drill.cluster = Cluster(cluster.cli.launcher, cluster.scratch_directory / "second")
    drill.cluster.start_cluster("--coordinators 1 --servers 1 --replicas 1 --shards 2")
    drill.check_command(f"restore --repository {repository} --timeout 2m", 0)
    drill.check_rows(["server-1"])


def interrupt_restore(drill: VolumeDrill) -> None:
    """The coordinators die as the first adopts the new history, and one server starts only after the repeated command."""
    cluster, coordinators = drill.cluster, drill.cluster.list_names("coordinator")
    names = take_snapshots(drill, "--volume-snapshots")
    replace_volumes(drill, names)
    late_server = drill.random.choice(SERVERS)
    drill.start_nodes(name for name in names if name != late_server)
    parent_id = drill.get_node_state(coordinators[0])["history_id"]
    with cluster.cli.start_command(*RESTORE_COMMAND.split()):
        wait_until(
            lambda: any(drill.get_node_state(name).get("history_id", parent_id) != parent_id for name in coordinators),
            "the new history",
            interval_s=0.005,
        )
        cluster.end_nodes(signal.SIGKILL, *coordinators)
    drill.start_nodes(coordinators)
    drill.check_command(RESTORE_COMMAND, 0)
    drill.start_nodes([late_server])
    cluster.wait_until_healthy()


def restore_unmarked_beside_paused_servers(drill: VolumeDrill) -> None:
    names = take_snapshots(drill, "")
    replace_volumes(drill, names)
    drill.start_nodes(names)
    drill.cluster.wait_until_healthy()
    signal_nodes(drill, SERVERS[:2], signal.SIGSTOP)
    drill.check_command(f"{RESTORE_COMMAND} --unmarked", 3)
    signal_nodes(drill, SERVERS[:2], signal.SIGCONT)
    drill.cluster.wait_until_healthy()
    drill.check_command(f"{RESTORE_COMMAND} --unmarked", 0)


def restore_beside_paused_later_servers(drill: VolumeDrill) -> None:
    """The later servers have a quorum of some shard, and are never stopped."""
    cluster, later_names = drill.cluster, ["later-1", "later-2"]
    names = take_snapshots(drill, "--volume-snapshots")
    for later_name, name in zip(later_names, SERVERS):
        drill.add_node(later_name, "server")
        cluster.require_command(f"node remove {name} --wait --timeout 2m")
    later_nodes = [cluster.get_node(name) for name in later_names]
    signal_nodes(drill, later_names, signal.SIGSTOP)
    shutil.copy(drill.snapshot_directory / cluster.file_path.name, cluster.file_path)
    cluster.file.reload_nodes()
    replace_volumes(drill, names)
    drill.start_nodes(names)
    drill.check_command(RESTORE_COMMAND, 0)
    signal_nodes(drill, later_names, signal.SIGCONT)

    def are_unverified() -> bool:
        return all((cluster.http.send_request(node, "/v1/node")[1] or {}).get("verified") is False for node in later_nodes)

    check_promise(poll_until(are_unverified, 60), f"{later_names} are still verified in the discarded history")
    drill.history_start_s = time.monotonic()


def take_snapshots(drill: VolumeDrill, stop_options: str) -> list[str]:
    """Then moves chunks and writes rows that the restore must discard. Returns the names of the copied nodes."""
    names = drill.list_running_names()
    with drill.open_window(stop_options):
        drill.copy_volumes(names)
    drill.cluster.require_command(f"reshard --range 0%..50% --to {drill.random.randrange(4)} --wait --timeout 2m")
    drill.wait_for_writes()
    return names


def replace_volumes(drill: VolumeDrill, names: list[str]) -> None:
    drill.cluster.end_nodes(signal.SIGKILL, *drill.list_running_names())
    drill.discard_later_writes()
    drill.restore_directories(names)


def signal_nodes(drill: VolumeDrill, names: list[str], signal_number: signal.Signals) -> None:
    for name in names:
        drill.cluster.signal_node(name, signal_number)
