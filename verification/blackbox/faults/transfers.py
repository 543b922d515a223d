"""Faults that strike while table files are in transit, for a copy or for the rebuild of a replica."""

import shutil
import signal
import time
from collections.abc import Callable

from blackbox.clients.cluster_file import Node
from blackbox.faults.injector import Injector

# Interrupts the transfer that the given server is receiving.
Interruption = Callable[[Injector, Node], None]


def choose_peer(injector: Injector, node: Node) -> Node:
    return injector.random.choice([each for each in injector.cluster.get_running_nodes("server") if each != node])


def restart_nodes(injector: Injector, nodes: list[Node]) -> None:
    injector.cluster.end_nodes(nodes)
    time.sleep(injector.random.uniform(0, 3))
    for node in nodes:
        injector.cluster.start_node(node)


def pause_node(injector: Injector, node: Node) -> None:
    injector.cluster.send_signal(node, signal.SIGSTOP)
    time.sleep(injector.random.uniform(1, 7))  # A connection with unacknowledged data closes after 5 s.
    injector.cluster.send_signal(node, signal.SIGCONT)


INTERRUPTIONS: dict[str, Interruption] = {
    "kill -9 of the receiver": lambda injector, node: restart_nodes(injector, [node]),
    "kill -9 of a peer": lambda injector, node: restart_nodes(injector, [choose_peer(injector, node)]),
    "kill -9 of every process": lambda injector, _: restart_nodes(injector, injector.cluster.get_running_nodes()),
    "kill -9 of the coordinator": lambda injector, _: restart_nodes(injector, [injector.choose_node("coordinator")]),
    "SIGSTOP of the receiver": pause_node,
    "SIGSTOP of a peer": lambda injector, node: pause_node(injector, choose_peer(injector, node)),
}


def is_fetching(injector: Injector, node: Node) -> bool:
    return injector.session.api.get_metric_sum(node, "shardfence_table_fetches") > 0


def wait_for_fetch(injector: Injector) -> Node:
    """Returns a server that is fetching a table file."""
    node = injector.choose_node("server")
    injector.wait_until(f"{node.name} to fetch a table file", lambda: is_fetching(injector, node))
    return node


def interrupt_copy(injector: Injector, name: str) -> None:
    node = wait_for_fetch(injector)
    with injector.record_fault(f"{name} during a copy", []):
        INTERRUPTIONS[name](injector, node)


def interrupt_rebuild(injector: Injector, name: str, row_bytes: int) -> Node:
    """Empties a server's disk during a copy, and interrupts its rebuild within the first half. Returns that server."""
    node, api = wait_for_fetch(injector), injector.session.api
    byte_count = injector.random.randrange(row_bytes // 16, row_bytes // 2)
    with injector.record_fault(f"empty disk, and {name} during the rebuild", []):
        injector.cluster.end_nodes([node])
        shutil.rmtree(node.data_directory)
        injector.cluster.start_node(node)
        injector.wait_until(
            f"{node.name} to receive {byte_count} bytes of table files",
            lambda: api.get_metric_sum(node, "shardfence_table_received_bytes_total") >= byte_count,
        )
        INTERRUPTIONS[name](injector, node)
    return node


def revert_disk(injector: Injector, run_faults: Callable[[], None]) -> None:
    """Saves a server's disk during a copy, and puts it back after `run_faults`."""
    cluster, node = injector.cluster, wait_for_fetch(injector)
    image = cluster.directory / "disk-during-copy"
    with injector.record_fault("kill -9 of a server to copy its disk", [node]):
        cluster.end_nodes([node])
        shutil.copytree(node.data_directory, image)
        cluster.start_node(node)
    run_faults()
    with injector.record_fault("old disk with an unfinished copy", [node]):
        cluster.end_nodes([node])
        shutil.rmtree(node.data_directory)
        image.rename(node.data_directory)
        cluster.start_node(node)


def set_server_rate(injector: Injector, bytes_per_s: int) -> None:
    update_settings(injector, server_bytes_per_second=bytes_per_s)


def wait_for_chunk_count(injector: Injector, chunk_count: int) -> None:
    injector.wait_until(
        f"a split into {chunk_count} chunks",
        lambda: injector.session.run_query("/v1/status", "status")["chunk_count"] >= chunk_count,
    )


def update_settings(injector: Injector, **settings: int) -> None:
    arguments = {"path": "/v1/settings", **settings}
    attempt = injector.session.decide_command("other", injector.session.create_id("settings"), arguments)
    injector.session.record.add_expectation("liveness", f"outcome of {arguments}", attempt.status, "ok")
