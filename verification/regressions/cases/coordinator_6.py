"""The balancer's kept copies, which wait for a daily window, do not block a drain."""

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until, wait_until


def run_case(cluster: Cluster) -> None:
    shape = "--shards 3 --chunks 1800 --initial-weights 2,0,1"
    cluster.start_cluster(f"--coordinators 1 {shape} --max-concurrent-moves 500 --stopped")
    cluster.write_rows(9000, 16_000)
    wait_until(lambda: sum(shard["byte_count"] for shard in cluster.get_shards()) >= 9000 * 16_000, "the size reports")
    cluster.post_command("/v1/settings", server_bytes_per_second=1 << 20)
    cluster.post_command("/v1/start")
    poll_until(lambda: cluster.send_request("/v1/status")["moves_in_flight"] >= 256, 30)
    cluster.post_command("/v1/stop")
    cluster.close_daily_window()
    cluster.post_command("/v1/settings", server_bytes_per_second=0)
    cluster.post_command("/v1/start")
    cluster.post_command("/v1/jobs", id="job", kind="drain", shard=2)
    check_promise(
        poll_until(lambda: cluster.send_request("/v1/jobs/job")["progress"]["chunks_done"], 30),
        "the drain moved no chunk in 30 s",
    )
