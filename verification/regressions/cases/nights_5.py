"""The backups of a recreated cluster do not make `prune` delete the only copy of the lost cluster's rows."""

import shutil
import signal

from regressions.cluster import Cluster
from regressions.verdicts import check_promise

BACKUP_COMMAND = "backup --max-pause 1s --timeout 120s --repository"


def run_case(cluster: Cluster) -> None:
    repository = cluster.scratch_directory / "repository"
    cluster.start_cluster("--coordinators 1 --servers 1 --replicas 1 --shards 1 --chunks 4")
    cluster.write_rows(10, 10)
    cluster.require_command(BACKUP_COMMAND, repository)
    (old_data_directory,) = (repository / "data").iterdir()
    cluster.end_nodes(signal.SIGKILL, *cluster.list_names())

    # The cluster file remains, so the new cluster has the same id.
    shutil.rmtree(cluster.directory / "data")
    cluster.start_node("coordinator-1", "--bootstrap")
    cluster.start_node("server-1")
    cluster.wait_until_healthy()
    cluster.write_rows(1, 10, key_prefix="new:")
    if cluster.run_command(BACKUP_COMMAND, repository).exit_code == 0:
        cluster.run_command("backup prune --keep 1 --repository", repository)

    result = cluster.run_command(f"verify --backup {old_data_directory.name} --repository", repository)
    check_promise(result.exit_code == 0, f"the lost cluster's last backup was deleted: {result}")
