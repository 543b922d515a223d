"""A write that a link outage of 3 s or more has delayed does not undo its client's later write."""

import signal
from contextlib import closing

from blackbox.clients.resp import RespConnection
from regressions.client_links import ClientLink
from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until, wait_until

# The router's timeout of 3 s, with slack for a busy machine. The kernel's defaults would take 15 minutes or 2 hours.
MAX_OUTAGE_S = 30


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --shards 1")
    with closing(cluster.connect_resp()) as client:
        wait_until(lambda: client.execute_command("SET", "idle", "initial") == "OK", "the first write")
        check_outage(cluster, client, "idle")

    with closing(cluster.connect_resp()) as client:
        ClientLink(client).drop_packets(to_router=False)
        client.send_pipeline([("SET", "unacknowledged-output", "initial")])
        wait_until(lambda: read_row(cluster, "unacknowledged-output") == "initial", "the write whose reply is lost")
        check_outage(cluster, client, "unacknowledged-output")

    cluster.signal_node("server-1", signal.SIGSTOP)
    with closing(cluster.connect_resp()) as client:
        check_outage(cluster, client, "not-accepted")


def check_outage(cluster: Cluster, client: RespConnection, key: str) -> None:
    link = ClientLink(client)
    link.drop_packets()
    client.send_pipeline([("SET", key, "abandoned")])
    client.close()
    wait_until(lambda: cluster.execute_pipeline([("SET", key, "later")], "server-2") == ["OK"], "the later write")
    is_dropped = poll_until(lambda: not link.has_router_socket(), MAX_OUTAGE_S)
    check_promise(is_dropped, f"the router kept the {key} connection through an outage of {MAX_OUTAGE_S} s")
    link.restore_link()
    cluster.signal_node("server-1", signal.SIGCONT)
    wait_until(lambda: not link.is_client_retransmitting(), "the end of the client's retransmissions")
    wait_until(lambda: isinstance(read_row(cluster, key), str), "a read")
    check_promise(read_row(cluster, key) != "abandoned", f"a write on the {key} connection undid a later one")


def read_row(cluster: Cluster, key: str) -> object:
    return cluster.execute_pipeline([("GET", key)], "server-2")[0]
