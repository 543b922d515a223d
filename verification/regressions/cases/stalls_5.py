"""A reshard with many changed keys ends while its donor's leader changes every 3 s."""

from regressions.cluster import Cluster, create_value
from regressions.verdicts import check_promise, poll_until, wait_until

ROW_COUNT = 1_200_000
KEY_PREFIX = "." * 1000
LEADER_CHANGE_INTERVAL_S = 3


def run_case(cluster: Cluster) -> None:
    def write_and_check_job() -> bool:
        cluster.execute_pipeline([("SET", create_value(16), "v")])
        return not cluster.is_job_running("job")

    def run_one_leadership() -> bool:
        path = f"/v1/nodes/{cluster.get_shards()[0]['leader'] or 'server-1'}/maintenance"
        cluster.post_command(path, duration_ms=60_000)
        has_ended = poll_until(write_and_check_job, LEADER_CHANGE_INTERVAL_S, 0.005)
        cluster.post_command(path, duration_ms=0)
        return has_ended

    cluster.start_cluster("--coordinators 1 --shards 2 --initial-shards 1 --chunks 8 --stopped")
    cluster.write_rows(2000, 1000)
    cluster.close_daily_window()
    cluster.post_command("/v1/start")
    cluster.post_command("/v1/jobs", id="job", kind="reshard", range="0%..100%", to=[1], bytes_per_second=64 << 10)
    wait_until(lambda: cluster.send_request("/v1/jobs/job")["progress"]["bytes_done"], "the first copied rows")
    cluster.post_command("/v1/jobs/job/update", paused=True, bytes_per_second=0)
    cluster.write_rows(ROW_COUNT, 1, KEY_PREFIX)
    cluster.post_command("/v1/jobs/job/update", paused=False)
    check_promise(poll_until(run_one_leadership, 75, 0), "the reshard did not end in 75 s")
