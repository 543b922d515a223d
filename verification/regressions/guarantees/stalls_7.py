"""After a power cut under load that one of seven servers does not survive, every row is served without a command."""

import signal

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until, wait_until
from regressions.write_load import WriteLoad

MIN_ROW_COUNT = 2000


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--servers 7 --shards 21")
    cluster.wait_for_commit_witnesses()
    survivors = [name for name in cluster.list_names() if name != "server-7"]
    load = WriteLoad(cluster, updates_per_batch=100, batch_interval_s=0.005)
    with load.run_in_background():
        wait_until(lambda: len(load.acknowledged_versions) >= MIN_ROW_COUNT, "the first writes")
        cluster.end_nodes(signal.SIGKILL, *cluster.list_names())
    for name in survivors:
        cluster.start_node(name)
    cluster.wait_until_listening("server-1")
    load.check_server("server-1")

    def are_shards_writable() -> bool:
        return all(shard["available"] for shard in cluster.get_shards())

    check_promise(poll_until(are_shards_writable, 60), "a shard cannot acknowledge a write")
    cluster.write_rows(MIN_ROW_COUNT, 10)
