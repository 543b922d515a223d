"""A small record that keeps every promise. The cluster has two chunks, and job `moved` moves chunk 0 to shard 1."""

from copy import deepcopy
from typing import Any

from blackbox.record import Attempt, Backup, Json, Operation, Query, Record, Scan

CHUNKS = [
    {"start": "0000000000000000", "end": "7fffffffffffffff"},
    {"start": "8000000000000000", "end": "ffffffffffffffff"},
]
KEY = "run:once:{t}:1"
HOT_KEY = "run:hot:{t}:2"
RESEND_KEY = "run:resend:{t}:3"


def create_attempt(
    kind: str, command_id: str, arguments: Json, time_s: int, map_version: int, **fields: Any
) -> Attempt:
    outcome = {"status": "ok", "time_us": time_s * 10, "map_version": map_version, **fields}
    return Attempt(kind, command_id, arguments, time_s, time_s + 0.5, {"replayed": False, "outcome": outcome})


def create_attempts() -> list[Attempt]:
    stop = create_attempt("stop", "stop", {}, 10, 0)
    stop.reply = {"outcome": stop.outcome, "replayed": False, "safe_to_snapshot": True}
    replayed_reply = {"outcome": dict(stop.outcome), "replayed": True, "safe_to_snapshot": False}
    return [
        stop,
        create_attempt("start", "start", {"stop_id": "stop"}, 20, 0, released=["stop"]),
        create_attempt("reshard", "moved", {"to": [1]}, 30, 0),
        create_attempt("reshard", "cancelled", {"to": [1]}, 40, 1),
        create_attempt("abort", "abort", {"path": "/v1/jobs/cancelled/abort"}, 50, 1),
        Attempt("stop", "stop", {}, 60, 61, replayed_reply, 4, "cli", must_answer=True),
        Attempt(
            "stop", "stop", {"hold": "other"}, 62, 63, {"outcome": {"status": "id_conflict"}}, 409, is_conflicting=True
        ),
    ]


def create_map(map_version: int, owners: list[int]) -> Json:
    return {"map_version": map_version, "chunks": [{**chunk, "owner": owner} for chunk, owner in zip(CHUNKS, owners)]}


def create_correct_record() -> Record:
    attempts = create_attempts()
    audit = [{"command": {"id": each.id, each.kind: {}}, "outcome": dict(each.outcome)} for each in attempts[:5]]
    change = {"map_version": 1, "time_us": 350, **CHUNKS[0], "from": 0, "to": 1, "job": "moved"}
    queries = [
        Query("status", 11, 12, {"term": 1, "chunk_count": 2, "map_version": 0, "holds": [{"stop_id": "stop"}]}),
        Query("map", 11, 12, create_map(0, [0, 1])),
        Query(
            "claims",
            13,
            14,
            {"stop_id": "stop", "shards": [{"shard": shard, "chunks": [CHUNKS[shard]]} for shard in (0, 1)]},
        ),
        Query("job", 36, 37, {"id": "moved", "state": "committed"}),
        Query("history", 38, 39, {"changes": [dict(change)]}),
        Query("job", 51, 52, {"id": "cancelled", "state": "aborted"}),
        Query("status", 70, 71, {"term": 2, "chunk_count": 2, "map_version": 1, "holds": []}),
        Query("map", 70, 71, create_map(1, [1, 1])),
        Query("final_history", 72, 73, {"changes": [change]}),
        Query("audit", 74, 75, {"commands": audit}),
    ]
    headers = [
        {"shard": shard, "chunk_count": 2, "map_version": 1, "ranges": ranges}
        for shard, ranges in enumerate([[], [[0, 2]]])
    ]
    operations = [Operation("set_nx", KEY, "v1", 1, 2, result=True), Operation("get", KEY, None, 80, 81, result="v1")]
    record = Record(
        operations, attempts, queries, [Backup(65, 66, headers, {KEY: "v1"})], [Scan(5, 6, "run:once:*", [KEY])]
    )
    record.ordered_operations = [
        Operation("set", HOT_KEY, "v2", 70, 71, result=True, client="writer"),
        Operation("set", HOT_KEY, "v3", 70, 71, result=True, client="writer"),
        Operation("get", HOT_KEY, None, 72, 73, result="v3", client="reader"),
        Operation("delete", RESEND_KEY, None, 70, 71, "unknown", client="resend"),
        Operation("delete", RESEND_KEY, None, 72, 73, result=False, client="resend"),
        Operation("set", RESEND_KEY, "v6", 74, 75, result=True, client="resend"),
        Operation("get", RESEND_KEY, None, 76, 77, result="v6", client="resend"),
    ]
    record.transactions = [
        Operation("increment", "counter", None, 1, 2, result="1"),
        Operation("increment", "counter", None, 3, 4, "unknown"),
        Operation("increment", "counter", None, 5, 6, result="3"),
        Operation("count", "counter", None, 7, 8, result="3"),
        Operation("swap", "pair", "v7", 1, 2, result=True),
        Operation("swap", "pair", "v7", 1, 2, result=False),
        Operation("read_pair", "pair", "v8", 3, 4, result="v8"),
    ]
    record.repository_backups = [Backup(67, 68, [], {KEY: "v1"})]
    record.add_expectation("restore", "rows that differ from the backup", [], [])
    return deepcopy(record)
