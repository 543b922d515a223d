"""Turns each backup into a read of every key.

A snapshot is one instant of its shard. So all of a shard's keys are read after the start of the newest write that the
snapshot contains, and not merely after the start of the backup. A backup to a repository is one instant of the whole
cluster. It has no headers, so all keys have the owner None and share one cut time.
"""

from blackbox.clients.positions import get_chunk_index, get_position
from blackbox.record import Backup, Operation, Record


class BackupReader:
    def __init__(self, backup: Backup, write_times_s: dict[str, float]) -> None:
        self.backup = backup
        self.chunk_count = max((header["chunk_count"] for header in backup.headers), default=0)
        self.owners = {
            index: header["shard"] for header in backup.headers for run in header["ranges"] for index in range(*run)
        }
        self.cut_times_s: dict[int | None, float] = {}
        for key, value in backup.rows.items():
            if write_times_s.get(value, 0) > backup.begin_s:
                self.cut_times_s[self.get_owner(key)] = max(self.get_cut_time_s(key), write_times_s[value])

    def get_owner(self, key: str) -> int | None:
        return self.owners.get(get_chunk_index(get_position(key), self.chunk_count))

    def get_cut_time_s(self, key: str) -> float:
        """Returns the earliest time at which the snapshot of the shard of `key` can have been taken."""
        return self.cut_times_s.get(self.get_owner(key), self.backup.begin_s)

    def create_read(self, key: str) -> Operation:
        times_s, value = (self.get_cut_time_s(key), self.backup.end_s), self.backup.rows.get(key)
        client = "backup" if self.backup.headers else "repository backup"
        client = "scheduled backup" if self.backup.is_scheduled else client
        return Operation("get", key, None, *times_s, result=value, node="backup", client=client)


def create_backup_readers(record: Record) -> list[BackupReader]:
    write_times_s = {each.value: each.begin_s for each in record.operations + record.ordered_operations if each.value}
    return [BackupReader(backup, write_times_s) for backup in record.backups + record.repository_backups]
