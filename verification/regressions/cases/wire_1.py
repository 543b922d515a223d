"""A write that the network delivers late, together with its close, does not undo a later acknowledged write."""

from contextlib import closing

from regressions.cluster import Cluster
from regressions.faults import run_system_command
from regressions.verdicts import check_promise, poll_until, wait_until

KEYS = [f"row:{index}" for index in range(10)]


def run_case(cluster: Cluster) -> None:
    run_system_command("nft", "table inet links { chain input { type filter hook input priority 0; }; }")
    cluster.start_cluster("--coordinators 1 --shards 1")
    with closing(cluster.connect_resp()) as client:
        wait_until(lambda: client.execute_command("SET", KEYS[0], "initial") == "OK", "the first write")
        run_system_command("nft", f"add rule inet links input tcp dport {client.node.resp_port} drop")
        client.send_pipeline([("SET", key, "abandoned") for key in KEYS])
    later_writes: list[tuple[str, ...]] = [("SET", key, "acknowledged") for key in KEYS]
    wait_until(lambda: set(cluster.execute_pipeline(later_writes, "server-2")) == {"OK"}, "the later writes")
    run_system_command("nft", "delete table inet links")
    is_undone = poll_until(
        lambda: "abandoned" in cluster.execute_pipeline([("GET", key) for key in KEYS], "server-2"), 15
    )
    check_promise(not is_undone, "an abandoned SET overwrote a later acknowledged one")
