"""A pipeline of 1 MB that is abandoned while its router is paused does not undo later acknowledged writes."""

import signal
from contextlib import closing, suppress

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until, wait_until

KEYS = [f"row:{index}" for index in range(1_000)]
ABANDONED_VALUE = "a" * 1_000


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --servers 4 --shards 1 --stopped")
    replicas = cluster.get_shards()[0]["replicas"]
    router = next(name for name in cluster.list_names("server") if name not in replicas)
    with closing(cluster.connect_resp(router)) as client:
        wait_until(lambda: client.execute_command("SET", KEYS[0], "initial") == "OK", "the first write")
        cluster.signal_node(router, signal.SIGSTOP)
        client.socket.settimeout(0.3)
        with suppress(TimeoutError):
            client.send_pipeline([("SET", key, ABANDONED_VALUE) for key in KEYS])
            client.read_reply()
    later_writes: list[tuple[str, ...]] = [("SET", key, "acknowledged") for key in KEYS]
    wait_until(lambda: set(cluster.execute_pipeline(later_writes, replicas[0])) == {"OK"}, "the later writes")
    cluster.signal_node(router, signal.SIGCONT)
    is_undone = poll_until(
        lambda: ABANDONED_VALUE in cluster.execute_pipeline([("GET", key) for key in KEYS], replicas[0]), 10
    )
    check_promise(not is_undone, "an abandoned SET overwrote a later acknowledged one")
