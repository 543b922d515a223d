"""After SIGTERM to all nodes beside an HTTP command that waits, two of the three servers serve again."""

import signal
import socket
from contextlib import suppress

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --shards 1")
    cluster.write_rows(1, 10)
    cluster.end_nodes(signal.SIGTERM, "coordinator-1")
    server = cluster.get_node("server-1")
    with socket.create_connection((server.host, server.http_port)) as client:
        client.sendall(b'POST /v1/stop HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 11\r\n\r\n{"id": "a"}')
        client.settimeout(1)
        with suppress(TimeoutError):
            client.recv(1)
        cluster.end_nodes(signal.SIGTERM, *cluster.list_names("server"))
    for name in "coordinator-1", "server-1", "server-2":
        cluster.start_node(name)
    cluster.wait_until_listening("server-1", "server-2")
    check_promise(poll_until(cluster.can_read_row, 30), "the shard is unavailable 30 s after the restart")
