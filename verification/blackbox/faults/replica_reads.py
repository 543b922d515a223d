"""Reads every dense row from one server's own replicas. Only a leader answers reads, so it makes that server lead."""

from collections import defaultdict

from blackbox.clients.cluster_file import Node
from blackbox.clients.positions import get_position
from blackbox.faults.injector import Injector
from blackbox.workloads.data import DataClient
from blackbox.workloads.dense import DENSE_KEY_KIND
from blackbox.workloads.keys import KeySpace
from blackbox.workloads.operators import Operator

MAX_ROUND_COUNT = 12


def group_keys_by_shard(injector: Injector) -> dict[int, list[str]]:
    chunks = injector.session.run_query("/v1/map?limit=10000")["chunks"]
    owners = [(int(chunk["end"], 16), chunk["owner"]) for chunk in chunks]
    keys_by_shard = defaultdict(list)
    for key in sorted({each.key for each in list(injector.session.record.operations)}):
        if f":{DENSE_KEY_KIND}:" in key:
            position = get_position(key)
            keys_by_shard[next(owner for end, owner in owners if position <= end)].append(key)
    return keys_by_shard


def get_leaders(injector: Injector) -> dict[int, str | None]:
    return {each["shard"]: each["leader"] for each in injector.session.run_query("/v1/shards")["shards"]}


def read_replicas(injector: Injector, node: Node) -> None:
    """Kills its peers in turn. A replica that has just restarted campaigns last, so `node` soon leads every shard."""
    cluster, session = injector.cluster, injector.session
    reader = DataClient(session, KeySpace(session.prefix), "replica-reader")
    peers = [each for each in cluster.file.get_nodes("server") if each != node]
    # No chunk may move under the hold. The waits for its stop and its start still count toward a job's timeout.
    with Operator(session, "replica-reads").place_hold(wait_cleanup=True), session.job_clock.exclude_time():
        unread_keys = group_keys_by_shard(injector)
        for round_index in range(MAX_ROUND_COUNT):
            if not unread_keys:
                break
            peer = peers[round_index % 2]
            with injector.record_fault("kill -9 of a server, to read another's replicas", [peer]):
                cluster.end_nodes([peer])
                injector.wait_until(
                    f"other leaders than {peer.name}",
                    lambda: all(leader and leader != peer.name for leader in get_leaders(injector).values()),
                )
                for shard in sorted(unread_keys):
                    if get_leaders(injector)[shard] == node.name:
                        reader.read_keys(unread_keys[shard])
                        if get_leaders(injector)[shard] == node.name:
                            del unread_keys[shard]
                cluster.start_node(peer)
    reader.disconnect_router()
    session.record.add_expectation("replicas", f"shards never read from {node.name}", sorted(unread_keys), [])
