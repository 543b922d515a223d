"""`prune` frees a backup that failed after its commit decision. The kill may miss its moment."""

import os

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until, wait_until


def run_case(cluster: Cluster) -> None:
    repository = cluster.scratch_directory / "repository"
    cluster.start_cluster("--coordinators 1 --servers 1 --replicas 1 --shards 1")
    cluster.write_rows(1, 10)
    cluster.require_command("backup --repository", repository)
    cluster.write_rows(20_000, 1000)
    with cluster.cli.start_command("backup", "--repository", repository):
        wait_until(lambda: list(repository.glob("data/00000002-*/shard-0")), "the upload", interval_s=0.001)
    poll_until(lambda: list(repository.glob("data/00000002-*/shard-0/summary")), 60)
    if list(repository.glob("pending/*")):
        for path in repository.glob("data/00000002-*/shard-0/rows-*"):
            path.unlink()
    for _ in range(3):
        cluster.require_command("backup --full --repository", repository)
        cluster.require_command("backup prune --keep 1 --repository", repository)
    backup_ids = os.listdir(repository / "data")
    check_promise(len(backup_ids) == 1, f"after three runs of prune --keep 1, data/ has {backup_ids}")
