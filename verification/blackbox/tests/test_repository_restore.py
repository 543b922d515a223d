"""Runs the repository workload's final checks against a stand-in for the command line."""

import tempfile
import unittest
from pathlib import Path
from unittest.mock import MagicMock, patch

from blackbox.clients.cli import CliResult
from blackbox.record import Record
from blackbox.workloads.repository import RepositoryOperator

INTACT = CliResult(0, {"backup": "last"}, "")
UNCONFIRMED = CliResult(3, {"backup": "last", "unconfirmed_shards": [1]}, "")
DAMAGED = CliResult(3, {"outcome": {"reason": "a file is corrupt"}}, "")


class RepositoryRestoreTest(unittest.TestCase):
    def run_checks(self, backups: list[CliResult], verify: CliResult) -> tuple[bool, tuple[str, ...]]:
        """Returns whether all expectations hold, and the options of the restore."""
        record = MagicMock(spec=Record, repository_backups=[])
        with tempfile.TemporaryDirectory() as directory, patch.object(RepositoryOperator, "restore_rows") as restore:
            session = MagicMock(directory=Path(directory), record=record)
            session.cli.run_command.side_effect = [*backups, INTACT, verify]
            session.cli.require_success.side_effect = lambda *arguments: arguments[-1].touch()
            operator = RepositoryOperator(session, "repository")
            for _ in backups:
                self.assertTrue(operator.try_backup())
            operator.restore_backup()
        holds = all(call.args[2] in call.args[3:] for call in record.add_expectation.call_args_list)
        return holds, restore.call_args.args[0]

    def test_unconfirmed_last_backup_is_restored_by_name(self) -> None:
        expected_options = "--repository", "repository", "--backup", "last"
        self.assertEqual(self.run_checks([INTACT, UNCONFIRMED], UNCONFIRMED), (True, expected_options))

    def test_intact_last_backup_is_the_default(self) -> None:
        self.assertEqual(self.run_checks([UNCONFIRMED, INTACT], INTACT), (True, ("--repository", "repository")))

    def test_unexpected_result_of_verify_fails(self) -> None:
        for backup, verify in (UNCONFIRMED, DAMAGED), (UNCONFIRMED, INTACT), (INTACT, UNCONFIRMED):
            with self.subTest(backup=backup, verify=verify):
                self.assertFalse(self.run_checks([backup], verify)[0])
