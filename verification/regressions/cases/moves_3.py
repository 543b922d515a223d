"""A throttled reshard ends while a client writes each new row first small and then large."""

from regressions.cluster import Cluster, create_value
from regressions.verdicts import check_promise, poll_until


def run_case(cluster: Cluster) -> None:
    def write_and_check_job() -> bool:
        keys = [create_value(16) for _ in range(15)]
        cluster.execute_pipeline([("SET", key, "pending", "NX") for key in keys])
        cluster.execute_pipeline([("SET", key, create_value(10 << 10)) for key in keys])
        return not cluster.is_job_running("job")

    cluster.start_cluster("--coordinators 1 --shards 2 --initial-shards 1 --chunks 8 --stopped")
    cluster.write_rows(150, 10 << 10)
    cluster.close_daily_window()
    cluster.post_command("/v1/start")
    cluster.post_command("/v1/jobs", id="job", kind="reshard", range="0%..100%", to=[1], bytes_per_second=512 << 10)
    check_promise(poll_until(write_and_check_job, 75), "a reshard of 1.5 MiB at 512 KiB/s did not end in 75 s")
