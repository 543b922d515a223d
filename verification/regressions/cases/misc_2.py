"""A throttled drain of small chunks does not leave an open table file for nearly every chunk."""

import os

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until, wait_until

CHUNK_COUNT = 1500


def count_descriptors(cluster: Cluster) -> int:
    return len(os.listdir(f"/proc/{cluster.find_pid('server-2')}/fd"))


def run_case(cluster: Cluster) -> None:
    shape = f"--shards 2 --initial-shards 1 --chunks {CHUNK_COUNT}"
    cluster.start_cluster(f"--coordinators 1 --servers 2 --replicas 1 {shape} --stopped")
    cluster.write_rows(10 * CHUNK_COUNT, 5000)
    cluster.close_daily_window()
    cluster.post_command("/v1/settings", server_bytes_per_second=100 << 20)
    cluster.post_command("/v1/start")
    initial_count = count_descriptors(cluster)
    cluster.post_command("/v1/jobs", id="job", kind="drain", shard=0)
    wait_until(lambda: not cluster.is_job_running("job"), "the end of the drain")
    check_promise(
        poll_until(lambda: count_descriptors(cluster) < initial_count + CHUNK_COUNT // 10, 30),
        f"the recipient's descriptors rose from {initial_count} to {count_descriptors(cluster)}, for 72 MiB of rows",
    )
