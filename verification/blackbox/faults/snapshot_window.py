"""Faults while the nodes have the markers of volume snapshots. Nothing here may lose an acknowledged write."""

import shutil
import signal
import time
from pathlib import Path

from blackbox.clients.cluster_file import Node
from blackbox.faults.injector import Injector

MARKER_FILE = "volume-snapshot"
CHECK = "volume-markers"


def open_window(injector: Injector) -> str:
    """Returns the id of the stop."""
    session = injector.session
    stop = session.decide_command("stop", session.create_id("stop"), {"hold": "volumes", "volume_snapshots": True})
    session.record.add_expectation(CHECK, "whether each running node has a marker", all(list_markers(injector)), True)
    return stop.id


def close_window(injector: Injector, stop_id: str, expects_consistent_volumes: bool) -> None:
    session = injector.session
    start = session.decide_command("start", session.create_id("start"), {"stop_id": stop_id})
    session.record.add_expectation(
        CHECK, f"volumes_consistent of {stop_id}", start.outcome.get("volumes_consistent"), expects_consistent_volumes
    )
    injector.wait_until("the deletion of the markers", lambda: not any(list_markers(injector)))


def list_markers(injector: Injector) -> list[bool]:
    return [(node.data_directory / MARKER_FILE).exists() for node in injector.cluster.get_running_nodes()]


def copy_volume(injector: Injector, node: Node) -> Path:
    """The copy of a paused process's directory stands in for an atomic snapshot."""
    image = injector.cluster.directory / f"{node.name}-volume"
    with injector.record_fault(f"SIGSTOP of a {node.role} to copy its volume", [node]):
        injector.cluster.send_signal(node, signal.SIGSTOP)
        status = Path(f"/proc/{injector.cluster.processes[node.name].pid}/status")
        injector.wait_until(f"{node.name} to stop", lambda: "State:\tT" in status.read_text())
        shutil.copytree(node.data_directory, image)
        injector.cluster.send_signal(node, signal.SIGCONT)
    return image


def restore_one_volume(injector: Injector, role: str) -> None:
    """Nodes crash in the window. Afterwards one node returns on its snapshot, and must catch up by itself."""
    cluster, node = injector.cluster, injector.choose_node(role)
    stop_id = open_window(injector)
    image = copy_volume(injector, node)
    injector.kill_node("coordinator")
    injector.restart_nodes("kill -9 of every server in a snapshot window", cluster.file.get_nodes("server"), 1)
    close_window(injector, stop_id, expects_consistent_volumes=True)
    injector.wait_for_traffic()
    with injector.record_fault(f"marked volume of a {role} beside the running cluster", [node]):
        cluster.end_nodes([node])
        shutil.rmtree(node.data_directory)
        image.rename(node.data_directory)
        cluster.start_node(node)


def cut_power(injector: Injector) -> None:
    """No write may be acknowledged between the crash of every process and `recover --resume-history`."""
    session, cluster = injector.session, injector.cluster
    stop_id = open_window(injector)
    injector.wait_for_traffic()

    def is_parked(node: Node) -> bool:
        _, reply = session.api.send_request(node, "/v1/node")
        return bool(reply and reply["parked"])

    with injector.record_fault("kill -9 of every process in a snapshot window", cluster.file.nodes):
        cluster.end_nodes(cluster.file.nodes)
        crash_s = time.monotonic()
        for node in cluster.file.nodes:
            cluster.start_node(node)
        injector.wait_until("every node to be parked", lambda: all(map(is_parked, cluster.file.nodes)))
        status = cluster.cli.run_command("status", "--cluster", cluster.file.path)
        session.record.add_expectation(
            CHECK, "status", [status.exit_code, "recover --resume-history" in str(status.reply)], [75, True]
        )
        answer_count = sum(each.status == "ok" and each.begin_s > crash_s for each in list(session.record.operations))
        session.record.add_expectation(CHECK, "operations that parked nodes answered", answer_count, 0)
        cluster.cli.require_success("recover", "--resume-history", "--cluster", cluster.file.path)
    close_window(injector, stop_id, expects_consistent_volumes=False)
