"""Each backup that a schedule keeps is one instant of the writes, through moves, failovers and a lost disk."""

import bisect
import json
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

from blackbox.clients.resp import ErrorReply
from regressions.cluster import Cluster, create_value
from regressions.verdicts import check_promise, wait_until

KEY_COUNT = 4_000
KEEP_COUNT = 4
SEQUENCE_KEY = "sequence"

# None is the value of a deleted key.
Batch = dict[str, str | None]


class BatchWriter:
    """SEQUENCE_KEY counts the acknowledged batches, so an instant has that many, and part of the next."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.random = random.Random(1)
        self.servers = cluster.list_names("server")
        self.batches: list[Batch] = []
        self.acknowledgment_times_s: list[float] = []

    def write_batch(self, rows: Batch) -> None:
        self.batches.append(rows)
        self.execute_commands([("DEL", key) if value is None else ("SET", key, value) for key, value in rows.items()])
        self.execute_commands([("SET", SEQUENCE_KEY, str(len(self.batches)))])
        self.acknowledgment_times_s.append(time.time())

    def write_skewed_batches(self, finished: threading.Event) -> None:
        while not finished.wait(0.02):
            keys = [f"key:{int(KEY_COUNT * self.random.random() ** 3)}" for _ in range(8)]
            self.write_batch({key: None if self.random.random() < 0.3 else create_value(500) for key in keys})

    def execute_commands(self, pending: list[tuple[str, ...]]) -> None:
        def send_pending() -> bool:
            replies = self.cluster.execute_pipeline(pending, self.random.choice(self.servers))
            pending[:] = [command for command, reply in zip(pending, replies) if isinstance(reply, ErrorReply)]
            return not pending

        wait_until(send_pending, "the acknowledgment of a batch")

    def check_backup(self, repository: Path, backup_id: str, min_batch_count: int) -> bool:
        """Requires the batches acknowledged before the backup began too. Returns False if a prune has deleted it meanwhile."""
        begin_time_s = datetime.strptime(backup_id.split("-")[1], "%Y%m%dT%H%M%S%z").timestamp()
        min_batch_count = max(min_batch_count, bisect.bisect_left(self.acknowledgment_times_s, begin_time_s))
        output = self.cluster.scratch_directory / f"{backup_id}.jsonl"
        result = self.cluster.run_command("export --repository", repository, "--backup", backup_id, "--output", output)
        if result.exit_code != 0 and backup_id not in list_backup_ids(repository):
            return False
        check_promise(result.exit_code == 0, f"the export of backup {backup_id} failed: {result}")
        lines = output.read_text("utf-8").splitlines()
        rows = {row["key"]: row["value"] for row in map(json.loads, lines)}
        check_promise(len(rows) == len(lines), f"backup {backup_id} has {len(lines)} rows of {len(rows)} keys")
        output.unlink()
        batch_count = int(rows.pop(SEQUENCE_KEY, 0))
        check_promise(batch_count >= min_batch_count, f"{backup_id} has {batch_count} of {min_batch_count} batches")
        before = {key: value for batch in self.batches[:batch_count] for key, value in batch.items()}
        after = before | (self.batches[batch_count] if batch_count < len(self.batches) else {})
        wrong_keys = [key for key in {*rows, *after} if rows.get(key) not in (before.get(key), after.get(key))]
        check_promise(not wrong_keys, f"backup {backup_id} has {len(wrong_keys)} wrong rows: {wrong_keys[:5]}")
        return True


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 3 --servers 3 --shards 4 --chunks 32")
    repository = cluster.scratch_directory / "repository"
    writer = BatchWriter(cluster)
    for start in range(0, KEY_COUNT, 500):
        writer.write_batch({f"key:{index}": create_value(500) for index in range(start, start + 500)})
    cluster.require_command(f"backup schedule --every 3s --keep {KEEP_COUNT} --repository", repository)
    wait_until(lambda: any((repository / "data").glob("*")), "the files of the first backup")
    first_directory = min((repository / "data").iterdir())

    finished = threading.Event()
    with ThreadPoolExecutor() as executor:
        writes = executor.submit(writer.write_skewed_batches, finished)
        try:
            cluster.require_command("backup --full --repository", repository)
            for inject_fault in (reshard_with_step_downs, kill_server, rebuild_server, kill_all_nodes):
                inject_fault(cluster)
                check_next_backup(cluster, writer, repository)
            wait_until(lambda: not first_directory.exists(), "the prune of the first backup's files")
            cluster.require_command("backup schedule --off")
        finally:
            finished.set()
        writes.result()

    wait_until(lambda: not cluster.send_request("/v1/status")["active_jobs"], "the end of the jobs")
    backup_ids = list_backup_ids(repository)
    check_promise(len(backup_ids) >= KEEP_COUNT, f"the schedule kept only {backup_ids}, expected {KEEP_COUNT} backups")
    for backup_id in backup_ids:
        check_promise(writer.check_backup(repository, backup_id, 0), f"backup {backup_id} was deleted without a job")
    result = cluster.run_command("export --repository", repository, "--output", cluster.scratch_directory / "rows")
    check_promise(result.exit_code == 0, f"the faults began a new history: {result}")


def list_backup_ids(repository: Path) -> list[str]:
    return sorted(path.name for path in (repository / "backups").glob("[0-9]*Z-????????"))


def check_next_backup(cluster: Cluster, writer: BatchWriter, repository: Path) -> None:
    """The second backup from now begins after this call, so it has every batch that is acknowledged now."""
    min_batch_count = len(writer.batches) - 1
    for _ in range(2):
        newest_ids = list_backup_ids(repository)[-1:]
        wait_until(lambda: list_backup_ids(repository)[-1:] > newest_ids, "a scheduled backup")
    wait_until(
        lambda: writer.check_backup(repository, list_backup_ids(repository)[-1], min_batch_count), "a complete export"
    )


def reshard_with_step_downs(cluster: Cluster) -> None:
    cluster.require_command("reshard --id reshard --range 0%..50% --to 2,3")
    for _ in range(3):
        cluster.require_command("step-down")
    # The hold of each cut shows the job as paused.
    wait_until(lambda: cluster.send_request("/v1/jobs/reshard")["state"] not in ("running", "paused"), "the reshard")
    job = cluster.send_request("/v1/jobs/reshard")
    check_promise(job["state"] == "committed", f"the reshard did not commit between the cuts: {job}")


def kill_server(cluster: Cluster) -> None:
    cluster.end_nodes(signal.SIGKILL, "server-2", "coordinator-2")
    cluster.require_command("local up --dir", cluster.directory)
    cluster.wait_until_healthy()


def rebuild_server(cluster: Cluster) -> None:
    cluster.end_nodes(signal.SIGKILL, "server-3")
    shutil.rmtree(cluster.get_node("server-3").data_directory)
    cluster.start_node("server-3")
    cluster.wait_until_listening("server-3")
    cluster.wait_until_healthy()


def kill_all_nodes(cluster: Cluster) -> None:
    cluster.end_nodes(signal.SIGKILL, *cluster.list_names())
    cluster.require_command("local up --dir", cluster.directory)
    cluster.wait_until_healthy()
