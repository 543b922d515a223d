"""Runs the probes of interruptions and disks against a stand-in that keeps or breaks each promise."""

import random
import tempfile
import unittest
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import MagicMock, patch

from blackbox.checks.verdict import find_violations
from blackbox.clients.cli import CliResult
from blackbox.clients.cluster_file import Node
from blackbox.faults import disks
from blackbox.faults.store_replacements import UNUSABLE_STORES_MESSAGE, list_unexpected_replacements
from blackbox.record import Backup, Operation, Record
from blackbox.workloads import interruptions
from blackbox.workloads.backups import BackupOperator
from blackbox.workloads.keys import decode_value, encode_value


class ProbesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cleanup = ExitStack()
        self.addCleanup(self.cleanup.close)
        self.directory = Path(self.cleanup.enter_context(tempfile.TemporaryDirectory()))
        for target in ("builtins.print", "time.sleep"):
            self.cleanup.enter_context(patch(target))
        self.session = MagicMock(directory=self.directory, prefix="run", record=Record(), create_random=random.Random)
        self.injector = MagicMock(session=self.session, random=random.Random(1))
        node = self.injector.choose_node.return_value = Node("server-1", "server", "", 0, 0, self.directory)
        self.injector.cluster.file.get_nodes.return_value = [node]

    def assert_verdict(self, promise: str, is_broken: bool) -> None:
        self.assertEqual(bool(find_violations(self.session.record)[promise]), is_broken)
        self.session.record.expectations.clear()

    def test_reports_hold_or_file_of_interrupted_backup(self) -> None:
        for holds, is_broken in [([{"name": "run-interrupted"}], True), ([{"name": "other"}], False)]:
            self.session.run_query.return_value = {"holds": holds}
            interruptions.interrupt_backup(self.session)
            self.assert_verdict("interruption", is_broken)
        (self.directory / "interrupted-backup").mkdir()
        (self.directory / "interrupted-backup" / ".shard-0.partial").touch()
        interruptions.interrupt_backup(self.session)
        self.assert_verdict("interruption", True)

    def test_reports_restore_that_loses_or_overwrites_row(self) -> None:
        *_, connect = (
            self.cleanup.enter_context(patch.object(interruptions, name))
            for name in ("ClusterFile", "kill_nodes", "check_partial_cluster", "get_byte_count", "RespConnection")
        )
        self.session.record.backups.append(Backup(0, 1, [], {"key": "v1"}))
        backups = BackupOperator(self.session)
        backups.directories.append(self.directory)
        for rows, final_value, is_broken in [({"key": "v1"}, "changed", False), ({}, "v1", True)]:
            self.session.cli.run_command.side_effect = [CliResult(0, None, ""), CliResult(3, None, "")]
            connect.return_value.execute_command.side_effect = ["OK", final_value]
            with patch.object(backups, "read_all_rows", return_value=rows):
                interruptions.resume_restore(backups, self.directory)
            self.assertEqual(bool(find_violations(self.session.record)["restore"]), is_broken)
            self.assert_verdict("interruption", is_broken)

    def test_reports_partial_cluster_that_answers(self) -> None:
        connect = self.cleanup.enter_context(patch.object(interruptions, "RespConnection"))
        self.cleanup.enter_context(patch.object(interruptions, "get_byte_count", return_value=0))
        self.session.cli.require_success.return_value.reply = {"restore": {"state": "unfinished"}, "shards": []}
        for reply, exit_code, is_broken in [("UNAVAILABLE", 3, False), (0, 3, True), ("UNAVAILABLE", 0, True)]:
            self.session.record.expectations.clear()
            connect.return_value.execute_command.return_value = reply
            self.session.cli.run_command.return_value = CliResult(exit_code, None, "")
            interruptions.check_partial_cluster(self.session, self.session.cluster, ["key"])
            self.assert_verdict("interruption", is_broken)

    def test_reports_node_that_ignores_corrupt_log(self) -> None:
        self.injector.cluster.directory = self.directory
        log_path, segment = self.directory / "server-1.log", self.directory / "log" / "00000001-00.log"
        segment.parent.mkdir()
        for message, keeps_log, is_broken in [("corrupt", False, False), ("", False, True), ("corrupt", True, True)]:

            def start_node(_: Node) -> None:
                log_path.write_text(message + UNUSABLE_STORES_MESSAGE)
                if not keeps_log:
                    segment.unlink()

            log_path.write_text("")
            segment.touch()
            self.injector.cluster.start_node.side_effect = start_node
            disks.corrupt_log(self.injector)
            self.assert_verdict("corruption", is_broken)

    def test_reports_node_that_replaces_undamaged_stores(self) -> None:
        for name in ("server-1", "server-2"):
            (self.directory / f"{name}.log").write_text(UNUSABLE_STORES_MESSAGE)
        allowed = Counter([("server-1", UNUSABLE_STORES_MESSAGE)])
        self.assertEqual(list_unexpected_replacements(self.directory, allowed), ["server-2"])

    def test_reports_refused_write_after_handover(self) -> None:
        self.cleanup.enter_context(patch.object(disks, "move_to_tmpfs", return_value=self.directory))
        self.cleanup.enter_context(patch("shutil.disk_usage")).return_value.free = disks.NEARLY_FULL_FREE_BYTES
        for time_s, is_broken in [(0.0, False), (float("inf"), True)]:
            self.session.record.operations = [
                Operation("set", "key", "v1", time_s, time_s, "failed", error="OVERLOADED")
            ]
            disks.nearly_fill_disk(self.injector, self.cleanup)
            self.assert_verdict("full-disk", is_broken)

    def test_detects_truncated_large_value(self) -> None:
        value = encode_value("v1+500000")
        self.assertEqual(decode_value(value), "v1+500000")
        self.assertRegex(str(decode_value(value[:-8])), "^corrupt:")
