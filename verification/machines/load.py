"""Runs `shardfence bench`, which sends the load or the commands, and checks its own history."""

import json
import subprocess
import time
from argparse import Namespace
from pathlib import Path
from typing import Literal

from blackbox.record import Json
from machines.machine import Machine, wait_until

CHECK_TIMEOUT_S = 570
FULL_CHUNK_MIB = 64
KEY_COUNT_WITHOUT_ROWS = 50_000_000


def start_bench(machine: Machine, settings: Json, phase: Json, *options: object, stdin: object = subprocess.DEVNULL) -> Path:
    """Returns the path of its event log."""
    event_log = machine.results_directory / f"bench-{time.time():.0f}.jsonl"
    workload = machine.directory / "workload.yaml"
    workload.write_text(json.dumps({"data": {"value_format": "json"} | settings, "phases": [phase]}))
    command = [machine.bench_launcher, "bench", "--json", "--cluster", machine.cluster.path, "--workload", workload, *options]
    command += ["--event-log", event_log]
    with (machine.directory / "report.json").open("w") as report:
        machine.start_process("bench", command, stdin=stdin, stdout=report)
    return event_log


def wait_for_load(machine: Machine, event_log: Path) -> None:
    """`bench` logs no event while it preloads."""

    def has_begun() -> bool:
        if not machine.find_pid("bench"):
            raise RuntimeError("bench exited before its load began; see bench.log")
        return event_log.exists() and event_log.stat().st_size > 0

    wait_until("the load has begun", has_begun, CHECK_TIMEOUT_S)


def wait_for_bench(machine: Machine) -> Json:
    """Records the report. Raises RuntimeError unless the history has passed its check."""
    wait_until("bench has exited", lambda: not machine.find_pid("bench"), CHECK_TIMEOUT_S)
    report: Json = json.loads((machine.directory / "report.json").read_text() or '{"passed": false}')
    machine.record_event("check", report=report)
    if not report["passed"]:
        raise RuntimeError(f"bench failed; see bench.log: {report.get('failure')} {report.get('check')}")
    return {"figures": report["figures"], "errors": report["phases"][0]["errors"], "writes": report["phases"][0]["writes"]}


def start_loader(machine: Machine, options: Namespace, write_rate: int, full_chunk_count: int = 0) -> Path:
    """Loads the missing rows, and writes until `finish_loader`. Loader 0 would send commands, so no machine has that index."""
    loader_count = len(machine.layout.loaders)
    scale = (loader_count + 1) / loader_count
    data = {"rows_mib": round(options.rows_mib * scale), "value_bytes": options.value_bytes, "verify_percent": options.verify_percent}
    data["keys"] = KEY_COUNT_WITHOUT_ROWS
    if full_chunk_count:
        data["large_chunks"] = [{"count": round(full_chunk_count * scale), "size_mib": FULL_CHUNK_MIB}]
    phase = {"name": "load", "fault": "external", "duration": "12h", "write_rate": round(write_rate * scale)}
    phase |= {"protocol": options.protocol, "insert_fraction": options.insert_fraction, "moving_fraction": 0}
    share = ["--loader-count", loader_count + 1, "--loader-index", machine.layout.loaders.index(machine.host) + 1]
    writer = machine.start_process("bench-input", ["sleep", "infinity"], stdout=subprocess.PIPE)
    return start_bench(machine, data, phase, *share, "--until-eof", stdin=writer.stdout)


def finish_loader(machine: Machine) -> Json:
    machine.end_process("bench-input")
    return wait_for_bench(machine)


def start_commands(machine: Machine, duration_s: int, kind: Literal["stops", "aborts"]) -> None:
    """Sends a few writes to the chunks that move, and either stops at a fixed interval, or aborts of which a third meet a fault."""
    phase = {"name": kind, "fault": "external", "duration": f"{duration_s}s", "write_rate": 200, "moving_fraction": 1}
    phase |= {"stop_interval": "0.31s", "stops_per_ownership_check": 50} if kind == "stops" else {"aborts": duration_s}
    start_bench(machine, {"keys": 1}, phase)
