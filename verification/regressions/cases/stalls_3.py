"""A reshard of many small chunks makes progress under a low server rate."""

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until


def run_case(cluster: Cluster) -> None:
    def has_progress() -> bool:
        return not cluster.is_job_running("job") or any(
            cluster.http.get_metric_sum(server, "shardfence_table_received_bytes_total")
            for server in cluster.file.get_nodes("server")
        )

    cluster.start_cluster("--coordinators 1 --shards 2 --initial-shards 1 --chunks 1024 --stopped")
    cluster.post_command("/v1/settings", server_bytes_per_second=64 << 10)
    cluster.write_rows(100_000, 20)
    cluster.close_daily_window()
    cluster.post_command("/v1/start")
    cluster.post_command("/v1/jobs", id="job", kind="reshard", range="0%..100%", to=[1])
    check_promise(poll_until(has_progress, 60, 1), "no replica has received a byte after 60 s at 64 KiB/s")
