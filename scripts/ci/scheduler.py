"""Runs stages in parallel, within a number of slots that follows from the machine's cores and memory."""

import os
import subprocess
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

SLOT_MEMORY_BYTES = 3 << 30
BACKGROUND_NICENESS = 10


@dataclass(frozen=True)
class Stage:
    name: str
    command: Sequence[str]
    slot_count: int
    # A stage without real-time timeouts runs at a lower priority, so that it does not delay the nodes of other stages.
    is_background: bool


@dataclass(frozen=True)
class StageResult:
    name: str
    exit_code: int
    elapsed_s: float
    cpu_s: float
    log_path: Path


def get_slot_count() -> int:
    """Returns how many slots the machine has. A slot is one core with SLOT_MEMORY_BYTES of memory."""
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return max(1, min(len(os.sched_getaffinity(0)), memory_bytes // SLOT_MEMORY_BYTES))


def get_log_path(log_directory: Path, stage: Stage) -> Path:
    return log_directory / f"{stage.name.replace('/', '-')}.log"


def start_stage(stage: Stage, log_directory: Path) -> subprocess.Popen[bytes]:
    priority = ["nice", f"--adjustment={BACKGROUND_NICENESS}"] if stage.is_background else []
    with get_log_path(log_directory, stage).open("wb") as log:
        return subprocess.Popen([*priority, *stage.command], stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def run_stages(stages: Sequence[Stage], slot_count: int, log_directory: Path) -> Iterator[StageResult]:
    """Starts the stages in order as slots become free, and yields each result. A failure stops no other stage."""
    pending = list(stages)
    running: dict[int, tuple[Stage, subprocess.Popen[bytes], float]] = {}
    while pending or running:
        used_slot_count = sum(stage.slot_count for stage, _, _ in running.values())
        if pending and (not running or used_slot_count + pending[0].slot_count <= slot_count):
            stage = pending.pop(0)
            process = start_stage(stage, log_directory)
            running[process.pid] = (stage, process, time.monotonic())
            continue
        # Popen.wait does not return the CPU time.
        process_id, status, usage = os.wait4(-1, 0)
        stage, process, start_time_s = running.pop(process_id)
        process.returncode = os.waitstatus_to_exitcode(status)
        elapsed_s = time.monotonic() - start_time_s
        cpu_s = usage.ru_utime + usage.ru_stime
        yield StageResult(stage.name, process.returncode, elapsed_s, cpu_s, get_log_path(log_directory, stage))
