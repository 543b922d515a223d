"""CPU time and disk bytes of processes, from /proc."""

import os
import re
import resource
import time
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

CLOCK_TICKS_PER_S = os.sysconf("SC_CLK_TCK")
LOG_THREAD_PREFIX = "shardfence-log"


@dataclass(frozen=True)
class Counters:
    unix_s: float
    node_cpu_s: float
    command_cpu_s: float
    """Of the child processes that have ended."""
    read_bytes: int
    written_bytes: int
    log_written_bytes: int
    """The Raft log's thread is counted here and not in the other two, because the probe dominates it in most jobs."""
    cpu_s_by_thread: dict[tuple[Path, str], float]


def get_thread_group(thread_name: str) -> str:
    return re.sub(r"[-#\d]+$", "", thread_name)


def read_cpu_seconds(directory: Path) -> float:
    fields = (directory / "stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / CLOCK_TICKS_PER_S


def read_command_cpu_seconds() -> float:
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return children.ru_utime + children.ru_stime


def read_io(directory: Path) -> Counter[str]:
    return Counter({name: int(value) for name, value in re.findall(r"(\w+): (\d+)", (directory / "io").read_text())})


def read_counters(pids: Iterable[int]) -> Counters:
    process_io: Counter[str] = Counter()
    log_io: Counter[str] = Counter()
    node_cpu_s = 0.0
    cpu_s_by_thread = {}
    for directory in (Path(f"/proc/{pid}") for pid in pids):
        node_cpu_s += read_cpu_seconds(directory)
        process_io += read_io(directory)
        for thread in directory.glob("task/*"):
            with suppress(FileNotFoundError, ProcessLookupError):
                name = get_thread_group((thread / "comm").read_text().strip())
                cpu_s_by_thread[thread, name] = read_cpu_seconds(thread)
                if name.startswith(LOG_THREAD_PREFIX):
                    log_io += read_io(thread)
    return Counters(
        time.time(),
        node_cpu_s,
        read_command_cpu_seconds(),
        process_io["read_bytes"] - log_io["read_bytes"],
        process_io["write_bytes"] - log_io["write_bytes"],
        log_io["write_bytes"],
        cpu_s_by_thread,
    )


def find_busiest_threads(before: Counters, after: Counters, count: int) -> dict[str, float]:
    """Returns the CPU seconds between two readings, summed by thread name."""
    totals: dict[str, float] = Counter()
    for (thread, name), cpu_s in after.cpu_s_by_thread.items():
        totals[name] += cpu_s - before.cpu_s_by_thread.get((thread, name), 0)
    return {name: round(totals[name], 1) for name in sorted(totals, key=totals.__getitem__, reverse=True)[:count]}
