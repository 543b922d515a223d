"""Flipped bits during copies and rebuilds, and in the files that one server stores."""

import shutil
from concurrent.futures import ThreadPoolExecutor

from blackbox.clients.cluster_file import Node
from blackbox.faults.bit_flips import flip_bits
from blackbox.faults.injector import Injector
from blackbox.faults.store_replacements import DAMAGED_STORES_MESSAGE
from blackbox.workloads.scrubs import begin_scrub, try_finished_scrub

TRANSFER_FLIP_S = 10
STORED_FLIP_S = 0.5
FILE_SHARE = 0.5


def damage_files(injector: Injector, targets: list[tuple[str, Node]], duration_s: float) -> None:
    """Flips bits in each (stage, server) of `targets` in parallel, and repeats that until some file was hit."""

    def flip_target(target: tuple[str, Node]) -> int:
        stage, node = target
        process_id = injector.cluster.processes[node.name].pid
        return flip_bits(stage, process_id, node.data_directory, duration_s, FILE_SHARE, injector.random)

    def flip_targets() -> int:
        with ThreadPoolExecutor(len(targets)) as pool:
            flip_count = sum(pool.map(flip_target, targets))
        print(f"flipped {flip_count} bits in {' and '.join(sorted(dict(targets)))} files", flush=True)
        return flip_count

    injector.wait_until("a table file to damage", flip_targets)


def damage_copies(injector: Injector, stage: str, servers: list[Node]) -> None:
    with injector.record_fault(f"flipped bits in {stage} files", []):
        damage_files(injector, [(stage, node) for node in servers], TRANSFER_FLIP_S)


def replace_dead_disk(injector: Injector, node: Node) -> None:
    injector.cluster.end_nodes([node])
    shutil.rmtree(node.data_directory)
    injector.cluster.start_node(node)


def damage_rebuild(injector: Injector, node: Node) -> None:
    targets = [("exported", each) for each in injector.cluster.get_running_nodes("server") if each != node]
    with injector.record_fault("empty disk, and flipped bits during the rebuild", [node]):
        replace_dead_disk(injector, node)
        injector.wait_until(f"{node.name} to listen", lambda: injector.session.api.send_request(node, "/v1/node")[0])
        damage_files(injector, [*targets, ("arriving", node)], TRANSFER_FLIP_S)


def damage_stored_files(injector: Injector, node: Node) -> None:
    """Lets a scrub find the damage, which the cluster must repair without an operator."""
    session = injector.session
    with injector.record_fault("flipped bits in the stored files of a server", [node]):
        injector.cluster.allowed_replacements[node.name, DAMAGED_STORES_MESSAGE] += 1
        damage_files(injector, [("stored", node)], STORED_FLIP_S)
        begin_scrub(session)
        injector.wait_until("the end of the scrub", lambda: try_finished_scrub(session) is not None)
