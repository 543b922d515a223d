"""`node add` as root with umask 077 leaves the cluster file readable by its owner."""

import os

from regressions.cluster import Cluster
from regressions.verdicts import check_promise

SERVICE_USER_ID = 65_534


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --servers 1 --replicas 1 --shards 1")
    os.chown(cluster.file_path, SERVICE_USER_ID, SERVICE_USER_ID)
    os.umask(0o077)
    cluster.require_command("node add server-2")
    attributes = cluster.file_path.stat()
    check_promise(
        attributes.st_uid == SERVICE_USER_ID or attributes.st_mode & 0o004,
        f"the cluster file now has the owner {attributes.st_uid} and the mode {attributes.st_mode & 0o777:o}",
    )
