"""Changes of nodes and shards under load."""

from blackbox.clients.cluster_file import Node
from blackbox.faults.injector import Injector
from blackbox.record import Json
from blackbox.workloads.operators import Operator

REPAIR_TIMEOUT = "10s"


def run_cli(injector: Injector, *arguments: str) -> None:
    injector.session.cli.require_success(*arguments, "--cluster", injector.cluster.file.path)
    injector.cluster.file.reload_nodes()


def start_new_node(injector: Injector, name: str) -> None:
    injector.cluster.start_node(next(node for node in injector.cluster.file.nodes if node.name == name))


def get_shard_list(injector: Injector) -> Json:
    return injector.session.run_query("/v1/shards")


def wait_for_removal(injector: Injector, node: Node) -> None:
    injector.wait_until(
        f"the removal of {node.name}",
        lambda: all(each["name"] != node.name for each in get_shard_list(injector)["nodes"]),
    )
    injector.cluster.file.removed_names.add(node.name)
    injector.cluster.file.reload_nodes()
    if node.name in injector.cluster.processes:
        injector.cluster.end_nodes([node])


def add_server(injector: Injector, name: str) -> None:
    with injector.record_fault("node add", []):
        run_cli(injector, "node", "add", name, "--host", "127.0.0.1")
        start_new_node(injector, name)


def replace_node(injector: Injector, role: str, name: str, is_dead: bool) -> None:
    node = injector.choose_node(role)
    with injector.record_fault(f"node replace of a {'dead' if is_dead else 'live'} {role}", [node]):
        if is_dead:
            injector.cluster.end_nodes([node])
        run_cli(injector, "node", "replace", node.name, name, "--host", "127.0.0.1")
        start_new_node(injector, name)
        wait_for_removal(injector, node)


def remove_server(injector: Injector) -> None:
    node = injector.choose_node("server")
    with injector.record_fault("node remove of a live server", [node]):
        run_cli(injector, "node", "remove", node.name)
        wait_for_removal(injector, node)


def lose_server(injector: Injector) -> None:
    """Kills a server permanently under a hold, which must not stop the repair."""
    run_cli(injector, "balancer", "set", "--repair-timeout", REPAIR_TIMEOUT)
    node = injector.choose_node("server")
    with Operator(injector.session, "repair").place_hold(), injector.record_fault("permanent loss of a server", [node]):
        injector.cluster.end_nodes([node])
        injector.wait_until(
            f"the repair of the replicas of {node.name}",
            lambda: all(node.name not in shard["replicas"] for shard in get_shard_list(injector)["shards"]),
        )
    run_cli(injector, "node", "remove", node.name)
    wait_for_removal(injector, node)


def add_shards(injector: Injector) -> None:
    with injector.record_fault("shard add", []):
        run_cli(injector, "shard", "add", "--count", "2")
        injector.wait_until(
            "chunks on the new shards",
            lambda: all(each["chunk_count"] for each in get_shard_list(injector)["shards"][-2:]),
        )


def drain_shard(injector: Injector, shard: int, abort: bool) -> None:
    session, operator = injector.session, Operator(injector.session, "drain")
    job_ids: list[str] = []

    def try_drain() -> bool:
        # A drain is rejected while the shard takes part in a reshard.
        job_ids.append(session.create_id("drain"))
        return (
            session.decide_command("drain", job_ids[-1], {"path": "/v1/jobs", "kind": "drain", "shard": shard}).status
            == "ok"
        )

    with injector.record_fault("aborted drain" if abort else "drain", []):
        injector.wait_until(f"an accepted drain of shard {shard}", try_drain)
        if abort:
            operator.abort_job(job_ids[-1])
        injector.wait_until(
            f"the end of {job_ids[-1]}", lambda: session.run_query(f"/v1/jobs/{job_ids[-1]}", "job")["end_time_us"]
        )
        if operator.wait_for_job(job_ids[-1]) == "committed":
            state = get_shard_list(injector)["shards"][shard]
            session.record.add_expectation(
                "membership", f"shard {shard}", [state["status"], state["chunk_count"]], ["retired", 0]
            )
