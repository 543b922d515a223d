"""Backups under load, then verification of damaged copies and a restore into a new local cluster."""

import shutil
import time
from pathlib import Path

from blackbox.clients.cli import Cli, CliResult
from blackbox.clients.cluster_file import ClusterFile
from blackbox.clients.positions import get_chunk_index, get_position
from blackbox.clients.resp import RespConnection
from blackbox.clients.snapshot_file import read_header, read_rows
from blackbox.record import Backup
from blackbox.session import Session
from blackbox.workloads.keys import decode_value

MGET_KEY_COUNT = 60  # A reply holds at most 64 MiB.


class BackupOperator:
    interval_s = 12.0
    max_directory_count: float = 2

    def __init__(self, session: Session) -> None:
        self.session = session
        self.hold = f"{session.prefix}-backup"
        self.directories: list[Path] = []

    def run_round(self) -> None:
        begin_s = time.monotonic()
        self.try_backup()
        self.session.finishing.wait(self.interval_s + min(30.0, 2 * (time.monotonic() - begin_s)))

    def try_backup(self) -> bool:
        session = self.session
        directory = session.directory / session.create_id("backup")
        begin_s = time.monotonic()
        result = session.cli.run_command(
            "backup", "--output", directory, "--hold", self.hold, "--cluster", session.cluster.path
        )
        if not self.accept_result(result):
            return False
        session.record.backups.append(self.read_backup(directory, Backup(begin_s, time.monotonic(), [], {})))
        self.directories.append(directory)
        if len(self.directories) > self.max_directory_count:
            shutil.rmtree(self.directories.pop(0))
        return True

    def accept_result(self, result: CliResult) -> bool:
        """Returns whether the backup was written, and releases any hold that a failed one left."""
        session = self.session
        # The faults damage no rows, so a backup that no second replica has confirmed must pass every check too.
        if result.exit_code == 3 and result.reply and result.reply.get("unconfirmed_shards"):
            return True
        session.record.add_expectation("backup", f"exit code of backup: {result}", result.exit_code, 0, 75)
        if result.exit_code != 0:
            holds = session.run_query("/v1/status?brief=true")["holds"]
            observed = {"stop_ids": [hold["stop_id"] for hold in holds]}
            session.decide_command("start", session.create_id("start"), {"hold": self.hold, "observed_holds": observed})
        return result.exit_code == 0

    def read_backup(self, directory: Path, backup: Backup) -> Backup:
        for path in directory.glob("*.snapshot"):
            header = read_header(path)
            backup.headers.append(header)
            for key, value in read_rows(path):
                if key.startswith(f"{self.session.prefix}:"):
                    index = get_chunk_index(get_position(key), header["chunk_count"])
                    if key in backup.rows or not any(start <= index < end for start, end in header["ranges"]):
                        backup.misplaced_keys.append(key)
                    backup.rows[key] = str(decode_value(value))
        return backup

    def verify_damaged_copies(self) -> None:
        original = max(self.directories[-1].glob("*.snapshot"), key=lambda path: path.stat().st_size)
        content = original.read_bytes()
        middle = len(content) // 2
        variants: dict[str, bytes | None] = {
            "intact": content,
            "missing": None,
            "truncated": content[:-1],
            "corrupt": content[:middle] + bytes([content[middle] ^ 1]) + content[middle + 1 :],
        }
        if (older := self.directories[0] / original.name) != original and older.exists():
            variants["older"] = older.read_bytes()
        for name, variant in variants.items():
            original.unlink(missing_ok=True)
            if variant:
                original.write_bytes(variant)
            exit_code = self.session.cli.run_command("verify", original.parent).exit_code
            self.session.record.add_expectation(
                "verify", f"exit code with one {name} file", exit_code, 0 if name == "intact" else 3
            )
        original.write_bytes(content)

    def restore_backup(self) -> None:
        self.restore_rows((str(self.directories[-1]),), self.session.record.backups[-1].rows)

    def restore_rows(self, source: tuple[str, ...], expected_rows: dict[str, str], cli: Cli | None = None) -> None:
        """Restores `source` twice into a cluster with other shard and chunk counts, and compares the rows."""
        cli, record = cli or self.session.cli, self.session.record
        target = self.session.directory / self.session.create_id("restored")
        shape = "--coordinators 1 --servers 1 --replicas 1 --shards 2 --chunks 37".split()
        cli.require_success("local", "up", "--dir", target, *shape)
        try:
            for description in ("restore", "repeated restore"):
                result = cli.run_command("restore", *source, "--cluster", target / "cluster.yaml")
                record.add_expectation("restore", f"exit code of {description}: {result}", result.exit_code, 0)
            self.compare_rows("restore", ClusterFile(target / "cluster.yaml"), expected_rows)
        finally:
            cli.require_success("local", "down", "--dir", target)
        shutil.rmtree(target)

    def compare_rows(self, promise: str, cluster: ClusterFile, expected_rows: dict[str, str]) -> None:
        difference = sorted(self.read_all_rows(cluster).items() ^ expected_rows.items())
        self.session.record.add_expectation(promise, "rows that differ from the backup", difference[:10], [])

    def read_all_rows(self, cluster: ClusterFile) -> dict[str, str]:
        connection = RespConnection(cluster, cluster.get_nodes("server")[0])
        rows: dict[str, str] = {}
        cursor = None
        while cursor != "0":
            cursor, keys = connection.execute_command(
                "SCAN", cursor or "0", "MATCH", f"{self.session.prefix}:*", "COUNT", "1000"
            )
            for index in range(0, len(keys), MGET_KEY_COUNT):
                batch = keys[index : index + MGET_KEY_COUNT]
                values = connection.execute_command("MGET", *batch)
                rows.update((key, str(decode_value(value))) for key, value in zip(batch, values))
        connection.close()
        return rows
