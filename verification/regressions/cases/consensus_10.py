"""After SIGTERM to all servers during a rebuild, two of the three serve again."""

import signal

from regressions.cluster import Cluster
from regressions.faults import move_to_small_disk
from regressions.verdicts import check_promise, poll_until


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --shards 1 --chunks 4 --stopped")
    # Small disks make the log budget small.
    for name in cluster.list_names("server"):
        move_to_small_disk(cluster, 400, name)
    cluster.write_rows(2500, 8192)
    cluster.end_nodes(signal.SIGTERM, "server-2")
    for _ in range(40):
        cluster.write_rows(16, 1 << 18, "{hot}:")
    cluster.post_command("/v1/settings", server_bytes_per_second=2 << 20)
    cluster.start_node("server-2")
    cluster.wait_until_listening("server-2")
    server = cluster.get_node("server-2")
    poll_until(lambda: cluster.http.get_metric_sum(server, "shardfence_table_received_bytes_total"), 30)
    cluster.end_nodes(signal.SIGTERM, *cluster.list_names("server"))
    cluster.post_command("/v1/settings", server_bytes_per_second=0)
    cluster.start_node("server-1")
    cluster.start_node("server-2")
    cluster.wait_until_listening("server-1", "server-2")
    check_promise(poll_until(cluster.can_read_row, 30), "the shard is unavailable 30 s after the restart")
