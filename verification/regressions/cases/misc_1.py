"""A reshard is rejected if its recipients share a disk that lacks room for their sum."""

from regressions.cluster import Cluster
from regressions.faults import move_to_small_disk
from regressions.verdicts import check_promise, require_setup, wait_until

ROW_COUNT = 20_000
VALUE_BYTES = 16 << 10


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --replicas 1 --shards 3 --initial-shards 1 --stopped")
    move_to_small_disk(cluster, 300, "server-2", "server-3")
    cluster.write_rows(ROW_COUNT, VALUE_BYTES)
    wait_until(lambda: cluster.get_shards()[0]["byte_count"] >= ROW_COUNT * VALUE_BYTES, "the size report of shard 0")
    cluster.close_daily_window()
    cluster.post_command("/v1/start")
    result = cluster.run_command("reshard --range 0%..100% --to 1,2")
    require_setup(result.exit_code in (0, 3), f"reshard returned {result}")
    check_promise(result.exit_code == 3, "a reshard of 312 MiB onto one disk of 300 MiB was accepted")
