"""Restarts beside a server that is down: without a proof, after its revocation, and with a shutdown token."""

import shutil
import signal
import time
from pathlib import Path

from blackbox.clients.cluster_file import Node
from blackbox.faults.injector import Injector
from blackbox.faults.transfers import wait_for_fetch
from blackbox.workloads.halted_groups import recover_halted_groups

OBSERVATION_S = 6


def lose_server_in_crash(injector: Injector) -> None:
    """Kills every process during a copy. One server never returns, so its shards must wait for the operator."""
    cluster, dead_node = injector.cluster, wait_for_fetch(injector)
    survivors = [each for each in cluster.get_running_nodes() if each != dead_node]
    with injector.record_fault("kill -9 of every process, after which one server stays dead", []):
        cluster.end_nodes([*survivors, dead_node])
        for node in survivors:
            cluster.start_node(node)
        recover_halted_groups(injector.session, dead_node.name)


def save_disk(injector: Injector, node: Node) -> Path:
    """Restarts `node` cleanly, and returns a copy of its data directory, which holds its shutdown token."""
    image = injector.cluster.directory / "disk-with-token"
    injector.cluster.end_nodes([node], signal.SIGTERM)
    shutil.copytree(node.data_directory, image)
    injector.cluster.start_node(node)
    return image


def count_proofs(injector: Injector, node: Node) -> int:
    return (injector.cluster.directory / f"{node.name}.log").read_text().count("no longer needs node")


def crash_beside_revoked_server(injector: Injector, kind: str) -> None:
    """Both survivors crash, and one returns with an empty disk or one from before the revocation. They must resume."""
    cluster = injector.cluster
    dead_node, faulty_node, intact_node = injector.random.sample(cluster.file.get_nodes("server"), 3)
    with injector.record_fault("SIGTERM of a server to copy its disk", [faulty_node]):
        image = save_disk(injector, faulty_node)
    proof_count = count_proofs(injector, intact_node) + len(injector.session.run_query("/v1/shards")["shards"])
    with injector.record_fault(f"kill -9 of two servers beside a revoked one, and an {kind} disk", []):
        cluster.end_nodes([dead_node])
        injector.wait_until("a proof for every shard", lambda: count_proofs(injector, intact_node) >= proof_count)
        injector.wait_for_traffic()
        cluster.end_nodes([faulty_node, intact_node])
        shutil.rmtree(faulty_node.data_directory)
        if kind == "old":
            image.rename(faulty_node.data_directory)
        else:
            shutil.rmtree(image)
        for node in (faulty_node, intact_node):
            cluster.start_node(node)
        injector.wait_for_traffic()
        cluster.start_node(dead_node)


def reuse_shutdown_token(injector: Injector) -> None:
    """A server resumes by its token, acknowledges writes, and returns with the disk that held the token.

    Its only reachable peer has missed those writes, so they would be lost if the token were granted again.
    """
    cluster, session = injector.cluster, injector.session
    lagging_node, faulty_node, intact_node = injector.random.sample(cluster.file.get_nodes("server"), 3)
    with injector.record_fault("old disk with a used shutdown token", []):
        cluster.end_nodes([lagging_node], signal.SIGTERM)
        image = save_disk(injector, faulty_node)
        injector.wait_for_traffic()
        cluster.send_signal(intact_node, signal.SIGSTOP)
        cluster.end_nodes([faulty_node])
        shutil.rmtree(faulty_node.data_directory)
        image.rename(faulty_node.data_directory)
        for node in (faulty_node, lagging_node):
            cluster.start_node(node)
            injector.wait_until(f"{node.name} to listen", lambda: session.api.send_request(node, "/v1/node")[0])
        time.sleep(OBSERVATION_S)
        for node in (faulty_node, lagging_node):
            _, reply = session.api.send_request(node, "/v1/node")
            session.record.add_expectation("recovery", f"groups led by {node.name}", reply and reply["leader_count"], 0)
        cluster.send_signal(intact_node, signal.SIGCONT)
