"""Measures the time, the CPU time, the disk bytes and the users' latency of jobs."""

import json
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from itertools import groupby

from blackbox.record import Json
from jobs.activity import Activity, sample_activity
from jobs.cluster import Cluster
from jobs.counters import Counters, find_busiest_threads, read_command_cpu_seconds, read_counters

MIB = 1 << 20
GIB = 1 << 30
PROBE_WRITES_PER_S = 900
"""Six servers' share of 60,000 writes a second on 400."""
PROBE_WARMUP_S = 3
BASELINE_S = 4
QUIET_INTERVAL_S = 2
QUIET_BYTES = 4 * MIB
MAX_COMPACTION_WAIT_S = 60
LATENCY_INTERVAL_S = 0.25
BUSIEST_THREAD_COUNT = 10


@dataclass
class Result:
    job: str
    start_unix_s: float
    duration_s: float
    figures: dict[str, float] = field(default_factory=dict)
    cpu_s_by_thread: dict[str, float] = field(default_factory=dict)
    activity: Activity = field(default_factory=Activity)
    p99_ms_by_interval: list[float] = field(default_factory=list)
    progress_s: dict[str, float] = field(default_factory=dict)
    """The seconds after which a share of the work was done."""

    def add_latencies(self, samples: list[Json]) -> None:
        selected = [s for s in samples if 0 <= s["dueUnixMs"] / 1000 - self.start_unix_s <= self.duration_s]
        if not selected:
            return
        self.figures["p99_ms"] = compute_p99_ms(selected)
        self.figures["max_ms"] = max(sample["latencyUs"] for sample in selected) / 1000
        self.figures["failed"] = sum(sample["failed"] for sample in selected)
        intervals = groupby(selected, lambda s: (s["dueUnixMs"] / 1000 - self.start_unix_s) // LATENCY_INTERVAL_S)
        self.p99_ms_by_interval = [compute_p99_ms(list(interval)) for _, interval in intervals]


def compute_p99_ms(samples: list[Json]) -> float:
    latencies_us: list[int] = sorted(sample["latencyUs"] for sample in samples)
    return latencies_us[len(latencies_us) * 99 // 100] / 1000


class Meter:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.results: list[Result] = []
        self.probe: subprocess.Popen[bytes] | None = None
        self.baseline_cores = 0.0

    def read_counters(self) -> Counters:
        return read_counters(self.cluster.pids.values())

    @contextmanager
    def run_probe(self) -> Iterator[None]:
        """Writes during the block, and then adds the latencies to the results."""
        command = self.cluster.build.create_driver_command("probe", self.cluster.file.path, PROBE_WRITES_PER_S)
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as self.probe:
            if b"ready\n" not in (self.probe.stdout or []):
                raise RuntimeError("the probe ended during its warm-up")
            time.sleep(PROBE_WARMUP_S)
            yield
            samples = json.loads(self.probe.communicate()[0].splitlines()[-1])
        self.probe = None
        for result in self.results:
            result.add_latencies(samples)

    def set_probe_enabled(self, enabled: bool) -> None:
        if self.probe and self.probe.stdin:
            self.probe.stdin.write(b"1" if enabled else b"0")

    def wait_for_compactions(self, min_wait_s: float) -> None:
        """Pauses the probe, whose writes would hide the end of the compactions."""
        self.set_probe_enabled(False)
        time.sleep(max(0, min_wait_s - QUIET_INTERVAL_S))
        for _ in range(MAX_COMPACTION_WAIT_S // QUIET_INTERVAL_S):
            before = self.read_counters()
            time.sleep(QUIET_INTERVAL_S)
            if self.read_counters().written_bytes - before.written_bytes < QUIET_BYTES:
                break
        self.set_probe_enabled(True)

    def measure_baseline(self) -> None:
        """Measures the nodes under the probe alone. Later jobs subtract that CPU time."""
        before = self.read_counters()
        time.sleep(BASELINE_S)
        self.baseline_cores = (self.read_counters().node_cpu_s - before.node_cpu_s) / BASELINE_S
        self.results.append(Result("idle", before.unix_s, BASELINE_S))

    def measure_latency(self, name: str, start_unix_s: float, duration_s: float) -> None:
        time.sleep(max(0, start_unix_s + duration_s - time.time()))
        self.results.append(Result(name, start_unix_s, duration_s))

    def measure_job(self, job: str, run_job: Callable[[], float], min_compaction_wait_s: float = 0) -> None:
        """`run_job` returns the logical bytes that it processed. The costs include the compactions after it."""
        before = self.read_counters()
        start_unix_s = time.time()
        with sample_activity(list(self.cluster.pids.values()), self.cluster.file.path.parent) as activity:
            logical_bytes = run_job()
            duration_s = time.time() - start_unix_s
            command_cpu_s = read_command_cpu_seconds() - before.command_cpu_s
        if min_compaction_wait_s:
            self.wait_for_compactions(min_compaction_wait_s)
        after = self.read_counters()
        node_cpu_s = after.node_cpu_s - before.node_cpu_s - self.baseline_cores * duration_s
        figures = {
            "MiB": logical_bytes / MIB,
            "s": duration_s,
            "MiB/s": logical_bytes / MIB / duration_s,
            "cpu/GiB": node_cpu_s * GIB / logical_bytes,
            "cli/GiB": command_cpu_s * GIB / logical_bytes,
            "read/B": (after.read_bytes - before.read_bytes) / logical_bytes,
            "write/B": (after.written_bytes - before.written_bytes) / logical_bytes,
            "log/B": (after.log_written_bytes - before.log_written_bytes) / logical_bytes,
        }
        cpu_s_by_thread = find_busiest_threads(before, after, BUSIEST_THREAD_COUNT)
        self.results.append(Result(job, start_unix_s, duration_s, figures, cpu_s_by_thread, activity))
