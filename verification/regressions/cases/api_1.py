"""A client that sends a whole pipeline before it reads is served or disconnected, whatever the size of the replies."""

from contextlib import closing, suppress

from regressions.cluster import Cluster
from regressions.verdicts import check_promise


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --shards 1")
    is_blocked = False
    with closing(cluster.connect_resp()) as client, suppress(ConnectionError):
        client.socket.settimeout(10)
        try:
            for _ in range(300):
                client.send_pipeline([("ECHO", "a" * 10_000)] * 100)
        except TimeoutError:
            is_blocked = True
    check_promise(not is_blocked, "the router neither read the pipeline nor closed the connection for 10 s")
