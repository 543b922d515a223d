"""A transaction or a SET NX that the network delivers late does not undo a later acknowledged write."""

from contextlib import closing

from regressions.client_links import ClientLink
from regressions.cluster import Cluster
from regressions.verdicts import check_promise, wait_until


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --shards 1")
    wait_until(lambda: cluster.execute_pipeline([("SET", "watched", "initial")]) == ["OK"], "the first write")
    replies: list[object] = []

    def deliver_late_commands() -> bool:
        """The client stays open to read the replies, so the router sees no sign at all that it has given up."""
        with closing(cluster.connect_resp()) as client:
            if client.execute_command("WATCH", "watched") != "OK":
                return False
            link = ClientLink(client)
            link.drop_packets()
            late_commands: list[tuple[str, ...]] = [("MULTI",), ("SET", "watched", "abandoned"), ("EXEC",)]
            late_commands += [("SET", "inserted", "abandoned", "NX", "GET"), ("SET", "plain", "abandoned")]
            client.send_pipeline(late_commands)
            # The watched key gets its former value again, which a comparison of values would miss.
            later_writes: list[tuple[str, ...]] = [("SET", key, "initial") for key in ("watched", "inserted", "plain")]
            wait_until(lambda: set(cluster.execute_pipeline(later_writes, "server-2")) == {"OK"}, "the later writes")
            link.restore_link()
            try:
                replies[:] = [client.read_reply() for _ in late_commands]
            except OSError:
                # On a busy machine the outage can outlast the router's timeout.
                return False
            return replies[-1] == "OK"

    wait_until(deliver_late_commands, "an outage after which the plain SET runs")
    values = cluster.execute_pipeline([("GET", "watched"), ("GET", "inserted")], "server-2")
    check_promise(replies[2:4] == [None, "initial"], f"the late commands got the replies {replies}")
    check_promise(values == ["initial", "initial"], f"a late write changed the rows to {values}")
