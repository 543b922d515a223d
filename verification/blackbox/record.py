"""The record of a run. Every begin_s and end_s is a reading of the recorder's monotonic clock."""

import gzip
import json
from dataclasses import dataclass, field, fields
from pathlib import Path
from typing import Any, get_args

Json = dict[str, Any]


@dataclass
class Operation:
    """One read or write. `status` is ok, failed (not applied) or unknown (possibly applied, now or later)."""

    kind: str  # get, exists, set, set_nx, set_xx or delete
    key: str
    value: str | None
    begin_s: float
    end_s: float
    status: str = "ok"
    result: str | bool | None = None
    error: str | None = None
    node: str = ""
    client: str = ""


@dataclass
class Attempt:
    """One attempt at an operator command. `reply` is None if none arrived; `code` is the HTTP status or exit code."""

    kind: str  # stop, start, reshard, drain, abort or other
    id: str
    arguments: Json
    begin_s: float
    end_s: float
    reply: Json | None
    code: int | None = 200
    node: str = ""  # "cli" for the command line
    is_conflicting: bool = False  # Reuses a decided id with other arguments.
    must_answer: bool = False  # The receiver is known to be running and reachable.

    @property
    def outcome(self) -> Json:
        return self.reply["outcome"] if self.reply else {}

    @property
    def status(self) -> str:
        return str(self.outcome.get("status", "retryable"))


@dataclass
class Query:
    """One successful read of the control plane."""

    kind: str  # status, map, history, final_history, job, audit or claims
    begin_s: float
    end_s: float
    reply: Json


@dataclass
class Backup:
    """A successful backup: one header for each snapshot file, and the rows of this run's keys."""

    begin_s: float
    end_s: float
    headers: list[Json]
    rows: dict[str, str]
    misplaced_keys: list[str] = field(default_factory=list)
    is_scheduled: bool = False  # The schedule's backups run beside the operator's, and not in order with them.


@dataclass
class Scan:
    """A complete SCAN for the write-once keys that match the glob `pattern`."""

    begin_s: float
    end_s: float
    pattern: str
    keys: list[str]


@dataclass
class Fault:
    """An injected fault, from its injection until the cluster was healthy again."""

    name: str
    nodes: list[str]
    begin_s: float
    end_s: float
    recovery_s: float


@dataclass
class Expectation:
    """A single observation whose allowed values the documentation states."""

    promise: str
    description: str
    actual: Any
    allowed: list[Any]


@dataclass
class Record:
    """All events of a run. Threads append to the lists without a lock, because list.append is atomic."""

    operations: list[Operation] = field(default_factory=list)
    attempts: list[Attempt] = field(default_factory=list)
    queries: list[Query] = field(default_factory=list)
    backups: list[Backup] = field(default_factory=list)
    scans: list[Scan] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    expectations: list[Expectation] = field(default_factory=list)
    # On other keys than `operations`. Those of one client are listed in the order of sending.
    ordered_operations: list[Operation] = field(default_factory=list)
    repository_backups: list[Backup] = field(default_factory=list)
    # See checks/transactions.py. The reads and writes of each key of a pair are in `operations` too.
    transactions: list[Operation] = field(default_factory=list)

    def get_queries(self, kind: str) -> list[Query]:
        return [query for query in self.queries if query.kind == kind]

    def add_expectation(self, promise: str, description: str, actual: Any, *allowed: Any) -> None:
        self.expectations.append(Expectation(promise, description, actual, list(allowed)))


FORMAT_HEADER = {"format": "shardfence-blackbox", "version": 3}


def save_record(record: Record, path: Path) -> None:
    """Writes gzipped JSON lines: FORMAT_HEADER, then one [list name, event] pair for each event."""
    with gzip.open(path, "wt", compresslevel=1) as output:
        print(json.dumps(FORMAT_HEADER), file=output)
        for name, events in vars(record).items():
            output.writelines(json.dumps([name, vars(event)]) + "\n" for event in events)


def load_record(path: Path) -> Record:
    event_types = {member.name: get_args(member.type)[0] for member in fields(Record)}
    record = Record()
    with gzip.open(path, "rt") as lines:
        if json.loads(next(lines)) != FORMAT_HEADER:
            raise ValueError(f"{path} does not begin with {FORMAT_HEADER}")
        for name, event in map(json.loads, lines):
            getattr(record, name).append(event_types[name](**event))
    return record
