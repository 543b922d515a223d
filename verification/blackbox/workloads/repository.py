"""Full and incremental backups to a repository under load. `export` supplies the rows of each."""

import json
import time

from blackbox.record import Backup
from blackbox.session import Session
from blackbox.workloads.backups import BackupOperator
from blackbox.workloads.keys import decode_value

READ_BUFFER_BYTES = 16 << 20  # After each read the thread waits for the GIL, which the busy clients hold.


class RepositoryOperator(BackupOperator):
    def __init__(self, session: Session, repository: str) -> None:
        super().__init__(session)
        self.hold = f"{session.prefix}-repository"
        self.source = "--repository", repository
        self.backups_by_id: dict[str, Backup] = {}
        self.unconfirmed_backup_id: str | None = None  # Of the last recorded backup.

    def try_backup(self) -> bool:
        session, begin_s = self.session, time.monotonic()
        options = "--unencrypted", "--hold", self.hold, "--cluster", session.cluster.path
        result = session.cli.run_command("backup", *self.source, *options)
        backup = Backup(begin_s, time.monotonic(), [], {})
        if not self.accept_result(result):
            return False
        backup_id = (result.reply or {})["backup"]
        self.record_backup(backup_id, backup)
        self.unconfirmed_backup_id = backup_id if result.exit_code == 3 else None
        return True

    def record_backup(self, backup_id: str, backup: Backup) -> None:
        """Fills the rows of `backup` from an export."""
        session = self.session
        path = session.directory / f"{backup_id}.jsonl"
        session.cli.require_success("export", *self.source, "--backup", backup_id, "--output", path)
        key_prefix = f'"{session.prefix}:'.encode()
        with path.open("rb", buffering=READ_BUFFER_BYTES) as lines:
            for row in (json.loads(line) for line in lines if key_prefix in line):
                if row["key"] in backup.rows:
                    backup.misplaced_keys.append(row["key"])
                backup.rows[row["key"]] = str(decode_value(row.get("value", "not UTF-8")))
        path.unlink()
        session.record.add_expectation("backup", "repeated keys in an export", backup.misplaced_keys[:5], [])
        session.record.repository_backups.append(backup)
        self.backups_by_id[backup_id] = backup

    def restore_backup(self) -> None:
        """Prunes first, which must keep every file that the newest backup needs."""
        cli, record, unconfirmed_id = self.session.cli, self.session.record, self.unconfirmed_backup_id
        prune = cli.run_command("backup", "prune", "--local", "--keep", "1", *self.source)
        record.add_expectation("verify", f"exit code of prune: {prune}", prune.exit_code, 0)
        # An unconfirmed backup is restored only by name, and `verify` exits 3 for it after reading all its files.
        source = (*self.source, "--backup", unconfirmed_id) if unconfirmed_id else self.source
        verify = cli.run_command("verify", *source)
        record.add_expectation("verify", f"exit code of verify: {verify}", verify.exit_code, 3 if unconfirmed_id else 0)
        if unconfirmed_id:
            has_shards = bool(verify.reply and verify.reply.get("unconfirmed_shards"))
            record.add_expectation("verify", f"verify names unconfirmed shards: {verify}", has_shards, True)
        self.restore_rows(source, record.repository_backups[-1].rows)
