"""The local fault schedules. Each runs on a new cluster."""

from collections.abc import Callable
from contextlib import ExitStack

from blackbox.faults import damage, dead_server, disks, membership, overload, quorum_loss, snapshot_window, transfers
from blackbox.faults.injector import Injector
from blackbox.faults.replica_reads import read_replicas

ROLES = ("coordinator", "server")
BULK_SCENARIOS = ("bulk",)
DENSE_ROW_BYTES = {
    "dense": 320 << 20,
    "dense-membership": 200 << 20,
    "dense-short": 64 << 20,
    "dense-damage": 320 << 20,
    "dense-split": 320 << 20,
    "dense-dead-server": 200 << 20,
}
SERVER_COUNTS = {"dense-damage": 6, "dense-dead-server": 6}
DENSE_CHUNK_COUNT = 64
DEFAULT_CHUNK_COUNT = 512


def run_short(injector: Injector, _: ExitStack) -> None:
    injector.kill_node("coordinator")
    injector.pause_node("server")
    disks.replace_disk(injector, "server", "old")
    disks.empty_disk(injector, "coordinator")
    injector.kill_all_nodes()


def run_crashes(injector: Injector, _: ExitStack) -> None:
    for _round in range(4):
        for role in ROLES:
            injector.kill_node(role)
            injector.pause_node(role)
        injector.kill_all_nodes()
    injector.restart_nodes("kill -9 of every coordinator for 15 s", injector.cluster.file.get_nodes("coordinator"), 15)
    for node in injector.cluster.file.nodes:
        injector.restart_gracefully(node)


def run_shard_quorum(injector: Injector, _: ExitStack) -> None:
    for downtime_s in (1, 3, 6):
        servers = injector.random.sample(injector.cluster.file.get_nodes("server"), 2)
        injector.restart_nodes(f"kill -9 of two servers for {downtime_s} s", servers, downtime_s)
        injector.pause_node("server")
    injector.pause_server_quorum()


def run_disks(injector: Injector, _: ExitStack) -> None:
    for _round in range(2):
        for role in ROLES:
            disks.empty_disk(injector, role)
            disks.replace_disk(injector, role, "old")
            disks.replace_disk(injector, role, "empty")


def run_snapshot_window(injector: Injector, _: ExitStack) -> None:
    for role in ROLES:
        snapshot_window.restore_one_volume(injector, role)
    snapshot_window.cut_power(injector)


def run_dead_voter(injector: Injector, _: ExitStack) -> None:
    for kind in ("old", "empty"):
        dead_server.crash_beside_revoked_server(injector, kind)
        dead_server.reuse_shutdown_token(injector)


def run_full_disk(injector: Injector, cleanup: ExitStack) -> None:
    for role in ROLES:
        disks.fill_disk(injector, role, cleanup)
    injector.kill_all_nodes()
    disks.nearly_fill_disk(injector, cleanup)


def run_bulk(injector: Injector, _: ExitStack) -> None:
    disks.wait_for_segment_reuse(injector)
    for _round in range(2):
        injector.kill_node("server")
        injector.pause_node("server")
        injector.kill_all_nodes()
    disks.replace_disk(injector, "server", "old")
    injector.pause_server_quorum()
    disks.corrupt_log(injector)
    injector.restart_gracefully(injector.choose_node("server"))
    injector.kill_all_nodes()


def interrupt_copies(injector: Injector) -> None:
    for name in injector.random.sample(list(transfers.INTERRUPTIONS), len(transfers.INTERRUPTIONS)):
        transfers.interrupt_copy(injector, name)


def run_dense_short(injector: Injector, _: ExitStack) -> None:
    transfers.interrupt_copy(injector, "SIGSTOP of a peer")
    node = transfers.interrupt_rebuild(injector, "kill -9 of the receiver", DENSE_ROW_BYTES["dense-short"])
    read_replicas(injector, node)


def run_dense(injector: Injector, _: ExitStack) -> None:
    transfers.revert_disk(injector, lambda: interrupt_copies(injector))
    transfers.set_server_rate(injector, 16 << 20)  # Keeps files in transit for longer.
    interrupt_copies(injector)
    transfers.set_server_rate(injector, 0)
    for server in injector.cluster.file.get_nodes("server"):
        read_replicas(injector, server)
    for name in injector.random.sample(list(transfers.INTERRUPTIONS), 3):
        read_replicas(injector, transfers.interrupt_rebuild(injector, name, DENSE_ROW_BYTES["dense"]))
    disks.replace_disk(injector, "server", injector.random.choice(["old", "empty"]))
    injector.kill_all_nodes()


def run_dense_damage(injector: Injector, _: ExitStack) -> None:
    """A flip can hit an arriving file after its verification, so each round damages the disk of only one server."""
    for _round in range(2):
        damage.damage_copies(injector, "exported", injector.cluster.get_running_nodes("server"))
        node = injector.choose_node("server")
        damage.damage_copies(injector, "arriving", [node])
        damage.damage_stored_files(injector, node)
        damage.damage_rebuild(injector, node)  # Also discards any damage that no read has met.
    injector.kill_all_nodes()


def run_dense_dead_server(injector: Injector, _: ExitStack) -> None:
    dead_server.lose_server_in_crash(injector)
    transfers.revert_disk(injector, lambda: interrupt_copies(injector))
    damage.damage_rebuild(injector, injector.choose_node("server"))


def run_dense_split(injector: Injector, _: ExitStack) -> None:
    """The chunks begin at 5 MiB, so each split size causes one more split."""
    for split_count, split_size_mib in enumerate((4, 2, 1), start=1):
        transfers.update_settings(injector, split_chunk_bytes=split_size_mib << 20)
        injector.kill_node("coordinator")
        transfers.wait_for_chunk_count(injector, DENSE_CHUNK_COUNT << split_count)
        injector.kill_node("server")
        transfers.interrupt_copy(injector, injector.random.choice(list(transfers.INTERRUPTIONS)))
    injector.kill_all_nodes()


def run_dense_membership(injector: Injector, cleanup: ExitStack) -> None:
    """With four servers, a donor's leader need not be a member of the recipient."""
    run_membership(injector, cleanup)
    membership.add_server(injector, "server-8")
    interrupt_copies(injector)


def run_membership(injector: Injector, _: ExitStack) -> None:
    membership.add_server(injector, "server-4")
    membership.add_shards(injector)
    membership.replace_node(injector, "server", "server-5", is_dead=False)
    membership.replace_node(injector, "coordinator", "coordinator-4", is_dead=False)
    membership.drain_shard(injector, 0, abort=True)
    membership.drain_shard(injector, 1, abort=False)
    membership.replace_node(injector, "server", "server-6", is_dead=True)
    membership.replace_node(injector, "coordinator", "coordinator-5", is_dead=True)
    membership.remove_server(injector)
    membership.add_server(injector, "server-7")
    membership.lose_server(injector)
    injector.kill_all_nodes()


SCENARIOS: dict[str, Callable[[Injector, ExitStack], None]] = {
    "short": run_short,
    "bulk": run_bulk,
    "crashes": run_crashes,
    "dead-voter": run_dead_voter,
    "dense": run_dense,
    "dense-damage": run_dense_damage,
    "dense-dead-server": run_dense_dead_server,
    "dense-membership": run_dense_membership,
    "dense-short": run_dense_short,
    "dense-split": run_dense_split,
    "disks": run_disks,
    "full-disk": run_full_disk,
    "membership": run_membership,
    "no-quorum": lambda injector, _: quorum_loss.lose_quorum(injector),
    "overload": lambda injector, _: overload.overload_cluster(injector),
    "shard-quorum": run_shard_quorum,
    "snapshot-window": run_snapshot_window,
}
