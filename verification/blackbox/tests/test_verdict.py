"""Breaks a correct record in one way at a time, and expects the responsible check to report it."""

import tempfile
import unittest
from collections.abc import Callable
from pathlib import Path

from blackbox.checks.verdict import CHECKS, find_violations
from blackbox.record import Json, Operation, Record, load_record, save_record
from blackbox.tests.correct_record import CHUNKS, HOT_KEY, KEY, create_attempt, create_correct_record
from blackbox.workloads.keys import KeySpace


def get_reply(record: Record, kind: str, index: int = 0) -> Json:
    return record.get_queries(kind)[index].reply


def get_change(record: Record) -> Json:
    change: Json = get_reply(record, "final_history")["changes"][0]
    return change


def update_reply(record: Record, index: int, **fields: object) -> None:
    record.attempts[index].reply = {**(record.attempts[index].reply or {}), **fields}


def add_second_change(record: Record, map_version: int, time_us: int) -> None:
    get_reply(record, "final_history")["changes"].append(
        {**get_change(record), "map_version": map_version, "time_us": time_us}
    )


def add_torn_snapshot(record: Record) -> None:
    """Writes two keys of one shard in turn during the backup, which holds only the second."""
    record.operations += [
        Operation("set", "first", "v4", 65.1, 65.2, result=True),
        Operation("set", "second", "v5", 65.3, 65.4, result=True),
    ]
    record.backups[0].rows["second"] = "v5"


def add_torn_cut(record: Record) -> None:
    """Writes a key of each chunk in turn during the repository backup, which holds only the second."""
    tags = KeySpace("run").tags
    record.operations += [
        Operation("set", tags[0], "v4", 67.1, 67.2, result=True),
        Operation("set", tags[-1], "v5", 67.3, 67.4, result=True),
    ]
    record.repository_backups[0].rows[tags[-1]] = "v5"


DEFECTS: list[tuple[str, str, Callable[[Record], object]]] = [
    ("stop", "commit under a hold", lambda record: get_change(record).update(time_us=150)),
    ("stop", "new version at the release", lambda record: record.attempts[1].outcome.update(map_version=1)),
    ("hold", "hold missing from status", lambda record: get_reply(record, "status")["holds"].clear()),
    ("hold", "new version under a hold", lambda record: get_reply(record, "status").update(map_version=1)),
    (
        "hold",
        "released hold returns",
        lambda record: get_reply(record, "status", 1)["holds"].append({"stop_id": "stop"}),
    ),
    ("hold", "released stop is safe", lambda record: update_reply(record, 5, safe_to_snapshot=True)),
    ("hold", "held stop is unsafe", lambda record: update_reply(record, 0, safe_to_snapshot=False)),
    ("hold", "start finds no hold", lambda record: record.attempts[1].outcome.update(status="rejected", released=[])),
    (
        "hold",
        "two releases",
        lambda record: record.attempts.append(create_attempt("start", "again", {}, 25, 0, released=["stop"])),
    ),
    ("hold", "plain start of another's stop", lambda record: setattr(record.attempts[1], "arguments", {"caller": "b"})),
    ("abort", "aborted job commits", lambda record: get_reply(record, "job", 1).update(state="committed")),
    ("abort", "aborted job moves a chunk", lambda record: get_change(record).update(job="cancelled")),
    ("abort", "false too_late", lambda record: record.attempts[4].outcome.update(status="too_late")),
    ("abort", "false not_found", lambda record: record.attempts[4].outcome.update(status="not_found")),
    ("reshard", "two versions", lambda record: add_second_change(record, 2, 360)),
    ("reshard", "wrong target", lambda record: record.attempts[2].arguments.update(to=[0])),
    ("reshard", "abort without a request", lambda record: record.attempts.pop(4)),
    ("answer", "late answer", lambda record: setattr(record.attempts[5], "end_s", 90.5)),
    ("answer", "no answer", lambda record: setattr(record.attempts[5], "reply", None)),
    ("answer", "exit code 0 for a released stop", lambda record: setattr(record.attempts[5], "code", 0)),
    ("retry", "other outcome", lambda record: record.attempts[5].outcome.update(time_us=600)),
    ("retry", "not marked as replayed", lambda record: update_reply(record, 5, replayed=False)),
    ("retry", "conflict accepted", lambda record: record.attempts[6].outcome.update(status="ok")),
    ("retry", "outcome forgotten", lambda record: get_reply(record, "audit")["commands"].pop()),
    ("ownership", "two owners", lambda record: get_reply(record, "claims")["shards"][0]["chunks"].append(CHUNKS[1])),
    ("ownership", "no owner", lambda record: get_reply(record, "claims")["shards"][0]["chunks"].clear()),
    ("ownership", "wrong donor", lambda record: get_change(record).update({"from": 1})),
    ("ownership", "change without history", lambda record: get_reply(record, "map", 1)["chunks"][1].update(owner=0)),
    ("ownership", "incomplete map", lambda record: get_reply(record, "map")["chunks"].pop()),
    ("history", "rewritten change", lambda record: get_change(record).update(time_us=351)),
    ("history", "time goes backwards", lambda record: add_second_change(record, 2, 340)),
    ("history", "stale status", lambda record: get_reply(record, "status", 1).update(map_version=0)),
    ("snapshots", "chunk claimed twice", lambda record: record.backups[0].headers[0]["ranges"].append([0, 1])),
    ("snapshots", "chunk not claimed", lambda record: record.backups[0].headers[1].update(ranges=[[0, 1]])),
    ("snapshots", "two map versions", lambda record: record.backups[0].headers[0].update(map_version=0)),
    ("snapshots", "misplaced row", lambda record: record.backups[0].misplaced_keys.append(KEY)),
    ("linearizability", "lost write", lambda record: setattr(record.operations[1], "result", None)),
    ("linearizability", "backup lacks a write", lambda record: record.backups[0].rows.clear()),
    ("linearizability", "backup invents a row", lambda record: record.backups[0].rows.update(other="v2")),
    ("linearizability", "snapshot is not one instant", add_torn_snapshot),
    ("linearizability", "repository backup is not one instant", add_torn_cut),
    ("linearizability", "repository backup lacks a write", lambda record: record.repository_backups[0].rows.clear()),
    (
        "linearizability",
        "repository backup invents a row",
        lambda record: record.repository_backups[0].rows.update(other="v2"),
    ),
    ("coverage", "no repository backup", lambda record: record.repository_backups.clear()),
    ("order", "swapped writes", lambda record: setattr(record.ordered_operations[2], "result", "v2")),
    ("order", "backup holds a later write", lambda record: record.backups[0].rows.update({HOT_KEY: "v3"})),
    (
        "errors",
        "undocumented error in a pipeline",
        lambda record: setattr(record.ordered_operations[0], "error", "ERR"),
    ),
    ("coverage", "no pipelines", lambda record: record.ordered_operations.clear()),
    ("counter", "repeated increment", lambda record: setattr(record.transactions[1], "status", "failed")),
    ("counter", "lost increment", lambda record: setattr(record.transactions[3], "result", "2")),
    ("atomic", "two winners", lambda record: setattr(record.transactions[5], "result", True)),
    ("atomic", "torn read", lambda record: setattr(record.transactions[6], "result", "v7")),
    ("atomic", "torn backup", lambda record: record.repository_backups[0].rows.update({"{t}:first": "v8"})),
    ("resend", "late DEL", lambda record: setattr(record.ordered_operations[-1], "result", None)),
    ("scan", "omitted key", lambda record: record.scans[0].keys.clear()),
    ("scan", "repeated key", lambda record: record.scans[0].keys.append(KEY)),
    ("scan", "invented key", lambda record: record.scans[0].keys.append("run:once:2")),
    (
        "errors",
        "undocumented error",
        lambda record: record.operations.append(Operation("get", KEY, None, 3, 4, "failed", error="ERR")),
    ),
    ("liveness", "timeout", lambda record: record.add_expectation("liveness", "progress", "timed out", None)),
    ("coverage", "no operations", lambda record: record.operations.clear()),
    ("coverage", "no restore", lambda record: record.expectations.clear()),
]


class VerdictTest(unittest.TestCase):
    def test_accepts_correct_record(self) -> None:
        self.assertEqual(
            [message for messages in find_violations(create_correct_record()).values() for message in messages], []
        )

    def test_reports_each_defect(self) -> None:
        for check_name, description, add_defect in DEFECTS:
            with self.subTest(description):
                record = create_correct_record()
                add_defect(record)
                self.assertTrue(find_violations(record)[check_name])

    def test_every_check_has_a_defect(self) -> None:
        self.assertLessEqual(CHECKS.keys(), {check_name for check_name, _, _ in DEFECTS})

    def test_rejects_empty_record(self) -> None:
        self.assertTrue(find_violations(Record())["coverage"])

    def test_saved_record_is_unchanged(self) -> None:
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory) / "record.jsonl.gz"
            save_record(create_correct_record(), path)
            self.assertEqual(load_record(path), create_correct_record())
