"""Records one machine's cumulative counters every second."""

import os
import re
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from blackbox.record import Json
from machines.machine import Machine, read_stat_fields, sleep_until

MS_PER_TICK = 1000 // os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
METRIC_PATTERN = re.compile(
    r"^shardfence_((?:table_sent|table_received|background_bytes|table_fetches|elections|led_groups|operations|heap_used"
    r"|pending_operations|background_rate_cuts)\S*) (\S+)$",
    re.MULTILINE,
)


def read_machine_counters(directory: Path) -> dict[str, int]:
    fields = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, idle, iowait, irq, softirq, steal = (int(field) * MS_PER_TICK for field in fields)
    counters = {"busy_ms": user + nice + system + irq + softirq, "idle_ms": idle, "iowait_ms": iowait, "steal_ms": steal}
    links = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # A tunnel's bytes appear on two devices, so the largest counts.
    for name, column in ("received_bytes", 1), ("sent_bytes", 9), ("sent_packets", 10):
        counters[name] = max((int(link[column]) for link in links if link[0] != "lo"), default=0)
    device = directory.stat().st_dev
    with suppress(FileNotFoundError):
        disk = list(map(int, Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()))
        counters |= {"read_bytes": disk[2] * SECTOR_BYTES, "written_bytes": disk[6] * SECTOR_BYTES, "disk_busy_ms": disk[9]}
    return counters


class ThreadCounters:
    """Sums the time on a core and in the run queue by thread name. It keeps that of threads that have exited."""

    def __init__(self) -> None:
        self.last_ns: dict[tuple[str, str], int] = {}
        self.totals_ns: Counter[str] = Counter()

    def read_counters(self, pid: int) -> dict[str, int]:
        for thread in Path(f"/proc/{pid}/task").glob("*"):
            with suppress(FileNotFoundError, ProcessLookupError):
                name = re.sub(r"[-#\d ]+$", "", (thread / "comm").read_text().strip())
                for kind, text in zip(("run", "queue"), (thread / "schedstat").read_text().split()):
                    self.totals_ns[f"{kind}:{name}"] += int(text) - self.last_ns.get((thread.name, kind), 0)
                    self.last_ns[thread.name, kind] = int(text)
        return {name: total_ns // 1_000_000 for name, total_ns in self.totals_ns.items()}


def read_process_counters(pid: int) -> dict[str, int]:
    if not (fields := read_stat_fields(pid)):
        return {}
    resident_mib = int(fields[21]) * os.sysconf("SC_PAGE_SIZE") >> 20
    return {"user_ms": int(fields[11]) * MS_PER_TICK, "system_ms": int(fields[12]) * MS_PER_TICK, "resident_mib": resident_mib}


def read_node_metrics(machine: Machine) -> dict[str, int]:
    """A scrape of a coordinator would make its leader describe every shard, which is too costly for each second."""
    if not machine.node or machine.role != "server":
        return {}
    text = machine.http.exchange_bytes(machine.node, "/metrics", None, 0.8, None)[1].decode()
    return {re.sub(r'\{\w+="(.*)"\}', r":\1", name): round(float(value)) for name, value in METRIC_PATTERN.findall(text)}


def read_cluster_state(machine: Machine) -> Json:
    for node in machine.cluster.get_nodes("coordinator"):
        code, status = machine.http.send_request(node, "/v1/status?brief=true&timeout_ms=700", timeout_s=0.8)
        if code == 200 and status:
            moves = (machine.http.send_request(node, "/v1/moves?timeout_ms=700", timeout_s=0.8)[1] or {}).get("moves", [])
            waits = Counter(re.sub(r"\d[\d.,]*", "N", move["waiting_for"] or move["phase"]) for move in moves)
            return {"leader": status["leader"], "term": status["term"], "move_waits": waits}
    return {}


def run_sampler(machine: Machine) -> None:
    """A sample has only the counters that have changed."""
    threads = ThreadCounters()
    last: dict[str, int] = {}
    while True:
        sleep_until(int(time.time()) + 1)
        unix_s = round(time.time(), 2)
        counters = read_machine_counters(machine.directory)
        if pid := machine.find_pid("node") or machine.find_pid("bench"):
            counters |= read_process_counters(pid) | threads.read_counters(pid) | read_node_metrics(machine)
        changes = {name: value - last.get(name, 0) for name, value in counters.items() if value != last.get(name, 0)}
        # The first changes are the counters since the boot.
        if last:
            machine.record_event("sample", time=unix_s, changes=changes)
        last |= counters
        if machine.role == "operator" and (state := read_cluster_state(machine)):
            machine.record_event("cluster", **state)
