"""Writes that change no row do not block the writes to a copy that has caught up."""

from blackbox.clients.positions import get_chunk_index, get_position
from regressions.cluster import Cluster, create_value
from regressions.verdicts import check_promise, poll_until


def find_tag(shard: int) -> str:
    return next(f"{{{index}}}" for index in range(100) if get_chunk_index(get_position(str(index)), 2) == shard)


def get_phases(cluster: Cluster) -> dict[int, str]:
    return {move["from"]: move["phase"] for move in cluster.send_request("/v1/moves")["moves"]}


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --shards 3 --initial-shards 2 --chunks 8 --stopped")
    cluster.write_rows(600, 1024, find_tag(0))
    cluster.write_rows(20, 100_000, find_tag(1))
    cluster.close_daily_window()
    cluster.post_command("/v1/start")
    cluster.post_command("/v1/jobs", id="job", kind="reshard", range="0%..100%", to=[2], bytes_per_second=256 << 10)
    poll_until(lambda: get_phases(cluster).get(0) == "scanned", 30)
    # These writes arrive during the scan, so they form the backlog of the copy from shard 1.
    cluster.write_rows(120, 100_000, find_tag(1))
    poll_until(lambda: get_phases(cluster).get(0) == "caught_up", 60)
    for index in range(600):
        if cluster.execute_pipeline([("SET", f"{find_tag(0)}{index}", create_value(1024), "NX")]) != [None]:
            break
    check_promise(
        poll_until(lambda: cluster.execute_pipeline([("SET", find_tag(0), "x")]) == ["OK"], 15),
        "every write of 1 byte to shard 0 failed for 15 s",
    )
