"""Samples what the nodes' threads and their disk do during a job."""

import json
import os
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

from jobs.counters import get_thread_group

SAMPLE_INTERVAL_S = 0.1
SECTOR_BYTES = 512
MIB = 1 << 20


@dataclass
class Activity:
    threads: dict[str, dict[str, float]] = field(default_factory=dict)
    """By thread name, the mean number of threads that are `running` or runnable, and that wait for the `disk`."""
    disk: dict[str, float] = field(default_factory=dict)
    """Of the whole device, whoever uses it. A file system without a device has only the durations of syncs."""


def count_thread_states(pids: Iterable[int]) -> Counter[tuple[str, str]]:
    counts: Counter[tuple[str, str]] = Counter()
    for pid in pids:
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with suppress(FileNotFoundError, ProcessLookupError), open(f"/proc/{pid}/task/{thread_id}/stat") as file:
                name, _, fields = file.read().partition("(")[2].rpartition(") ")
                if state := {"R": "running", "D": "disk"}.get(fields[:1]):
                    counts[get_thread_group(name), state] += 1
    return counts


def read_disk_statistics(directory: Path) -> list[int]:
    """Returns the fields of the kernel's Documentation/block/stat.rst."""
    device = directory.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    return [int(value) for value in path.read_text().split()] if path.exists() else []


def describe_disk(before: list[int], after: list[int], duration_s: float) -> dict[str, float]:
    if not before:
        return {}
    change = [new - old for old, new in zip(before, after, strict=True)]
    return {
        "read_MiB/s": change[2] * SECTOR_BYTES / MIB / duration_s,
        "write_MiB/s": change[6] * SECTOR_BYTES / MIB / duration_s,
        "read_ms": change[3] / max(1, change[0]),
        "write_ms": change[7] / max(1, change[4]),
        "flush_ms": change[16] / max(1, change[15]),
        "busy_%": change[9] / 10 / duration_s,
        "queue": change[10] / 1000 / duration_s,
    }


@contextmanager
def sample_activity(pids: list[int], directory: Path) -> Iterator[Activity]:
    """The result is complete after the block."""
    activity = Activity()
    samples: list[Counter[tuple[str, str]]] = []
    ended = threading.Event()

    def take_samples() -> None:
        while not ended.wait(SAMPLE_INTERVAL_S):
            samples.append(count_thread_states(pids))

    sampler = threading.Thread(target=take_samples, daemon=True)
    start_s = time.monotonic()
    disk_before = read_disk_statistics(directory)
    probe_command = [sys.executable, "-S", str(Path(__file__).with_name("sync_probe.py")), str(directory)]
    with subprocess.Popen(probe_command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as probe:
        sampler.start()
        try:
            yield activity
        finally:
            ended.set()
            sampler.join()
        activity.disk = describe_disk(disk_before, read_disk_statistics(directory), time.monotonic() - start_s)
        activity.disk |= json.loads(probe.communicate()[0])
    for (name, state), count in sum(samples, Counter()).most_common():
        activity.threads.setdefault(name, {})[state] = count / len(samples)
