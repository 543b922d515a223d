"""Keeps every backup of the run, adds those of a schedule, and restores each."""

import math
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

from blackbox.clients.cli import Cli
from blackbox.record import Backup
from blackbox.recorder import Recorder
from blackbox.session import Session
from blackbox.workloads.repository import RepositoryOperator

CLIENT_COUNT = 8
BACKUP_INTERVAL_S = 60.0  # Each backup costs two restores into new clusters.
PARALLEL_RESTORE_COUNT = 4


class UpgradeRecorder(Recorder):
    def __init__(self, session: Session, old_cli: Cli, new_cli: Cli) -> None:
        super().__init__(session, CLIENT_COUNT, 0, 0, str(session.directory / "repository"))
        self.backups.interval_s = self.repository.interval_s = BACKUP_INTERVAL_S
        self.backups.max_directory_count = math.inf
        self.schedule = RepositoryOperator(session, str(session.directory / "scheduled"))
        self.old_cli = old_cli
        self.new_cli = new_cli
        self.finalization_begin_s = math.inf  # Of the attempt that may have taken effect.

    def start_schedule(self) -> None:
        """--keep deletes no backup, but makes the schedule run its prune jobs."""
        options = "--every", "50s", "--keep", "1000", "--unencrypted", "--cluster", self.session.cluster.path
        self.old_cli.require_success("backup", "schedule", *self.schedule.source, *options)

    def record_scheduled_backups(self) -> bool:
        """Returns whether there was a new one. Its cut lies between the time in its id and now."""
        listing = self.session.cli.require_success("backup", "list", *self.schedule.source).reply or {}
        backup_ids = [each["backup"] for each in listing["backups"] if each["backup"] not in self.schedule.backups_by_id]
        end_s = time.monotonic()
        for backup_id in backup_ids:
            age_s = time.time() - datetime.strptime(backup_id.split("-")[1], "%Y%m%dT%H%M%S%z").timestamp()
            self.schedule.record_backup(backup_id, Backup(time.monotonic() - age_s - 1, end_s, [], {}, is_scheduled=True))
        return bool(backup_ids)

    def check_restores(self) -> None:
        self.run_guarded(self.record_last_scheduled_backups)
        sources: list[tuple[tuple[str, ...], Backup]] = [
            ((str(directory),), backup) for directory, backup in zip(self.backups.directories, self.session.record.backups)
        ]
        for repository in (self.repository, self.schedule):
            sources += [((*repository.source, "--backup", key), each) for key, each in repository.backups_by_id.items()]
        restores = [(source, backup.rows, self.new_cli) for source, backup in sources]
        restores += [(source, each.rows, self.old_cli) for source, each in sources if each.end_s < self.finalization_begin_s]
        print(f"restoring {len(sources)} backups, {len(restores) - len(sources)} also with the old release", flush=True)
        with ThreadPoolExecutor(PARALLEL_RESTORE_COUNT) as pool:
            pool.map(lambda restore: self.run_guarded(lambda: self.backups.restore_rows(*restore)), restores)

    def record_last_scheduled_backups(self) -> None:
        self.old_cli.require_success("backup", "schedule", "--off", "--cluster", self.session.cluster.path)
        self.record_scheduled_backups()
