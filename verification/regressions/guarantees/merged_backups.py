"""Scheduled backups are each one instant of the writes, through merges, prunes, moves and faults, and only the first is full."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from regressions.cluster import Cluster, create_value
from regressions.guarantees import scheduled_backups
from regressions.guarantees.scheduled_backups import KEY_COUNT, BatchWriter, list_backup_ids
from regressions.verdicts import check_promise, wait_until

# Each check starts a JVM, so the default leaves out some backups. A campaign sets 100 or more.
BACKUP_COUNT = int(os.environ.get("SHARDFENCE_CHECKED_BACKUP_COUNT", "24"))
KEEP_COUNT = 30
MAX_LAYER_COUNT = 32
EXPORT_THREAD_COUNT = 4


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 3 --servers 3 --shards 4 --chunks 32")
    repository = cluster.scratch_directory / "repository"
    writer = BatchWriter(cluster)
    for start in range(0, KEY_COUNT, 500):
        writer.write_batch({f"key:{index}": create_value(500) for index in range(start, start + 500)})
    cluster.require_command(f"backup schedule --every 1s --keep {KEEP_COUNT} --repository", repository)
    wait_until(lambda: bool(list_backup_ids(repository)), "the first backup")
    first_id = list_backup_ids(repository)[0]
    finished = threading.Event()
    with ThreadPoolExecutor() as executor:
        writes = executor.submit(writer.write_skewed_batches, finished)
        faults = executor.submit(inject_faults, cluster, repository)
        try:
            checked_ids: set[str] = set()
            while len(checked_ids) < BACKUP_COUNT or not faults.done():
                checked_ids |= check_new_backups(cluster, writer, repository, checked_ids, first_id)
            faults.result()
            wait_until(lambda: not (repository / "data" / first_id).exists(), "the prune of the first backup's files")
        finally:
            finished.set()
        writes.result()
    print(f"checked {len(checked_ids)} backups")


def inject_faults(cluster: Cluster, repository: Path) -> None:
    for inject_fault in (
        scheduled_backups.reshard_with_step_downs,
        scheduled_backups.kill_server,
        scheduled_backups.rebuild_server,
        scheduled_backups.kill_all_nodes,
    ):
        for _ in range(10):
            wait_for_backup_after(repository, list_backup_ids(repository)[-1])
        inject_fault(cluster)


def wait_for_backup_after(repository: Path, backup_id: str) -> None:
    wait_until(lambda: list_backup_ids(repository)[-1] > backup_id, "a scheduled backup")


def check_new_backups(
    cluster: Cluster, writer: BatchWriter, repository: Path, checked_ids: set[str], first_id: str
) -> set[str]:
    """Returns the ids that were checked before a prune deleted them."""
    wait_for_backup_after(repository, max(checked_ids, default=""))
    listing = cluster.require_command("backup list --repository", repository).reply or {}
    backups = [backup for backup in listing["backups"] if backup["backup"] not in checked_ids]
    for backup in backups:
        check_promise(backup["incremental"] or backup["backup"] == first_id, f"a later backup is full: {backup}")
        check_promise(backup["layer_count"] <= MAX_LAYER_COUNT, f"the layers are not merged: {backup}")
    # On a slow machine, a prune would delete older ones before their turn.
    backup_ids = sorted(backup["backup"] for backup in backups)[-EXPORT_THREAD_COUNT:]
    with ThreadPoolExecutor(EXPORT_THREAD_COUNT) as executor:
        results = executor.map(lambda backup_id: writer.check_backup(repository, backup_id, 0), backup_ids)
        return {backup_id for backup_id, is_checked in zip(backup_ids, results) if is_checked}
