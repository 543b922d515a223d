"""The replicas of a disk that fills in two steps under a hold are rebuilt elsewhere."""

from regressions.cluster import Cluster
from regressions.faults import fill_disk, move_to_small_disk
from regressions.verdicts import check_promise, poll_until


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --servers 4 --shards 4 --stopped")
    disk = move_to_small_disk(cluster, 1024, "server-4")
    cluster.write_rows(5000, 1000)

    def write_and_check_repair(free_bytes: int) -> bool:
        fill_disk(disk, free_bytes)
        cluster.write_rows(80, 1000)
        return cluster.count_replicas("server-4") == 0

    poll_until(lambda: write_and_check_repair(20 << 20), 25)
    cluster.post_command("/v1/settings", repair_timeout_ms=10_000)
    check_promise(
        poll_until(lambda: write_and_check_repair(0), 50),
        "server-4 keeps its replicas after 50 s with 0 free bytes, at a repair timeout of 10 s",
    )
