"""Prints, as Markdown tables, how long each phase took, what the machines did meanwhile, and what users saw."""

import math
import statistics
from argparse import Namespace
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from typing import TypeVar

from blackbox.record import Json
from machines.faults import FAULT_KINDS, get_fault_kind
from machines.results import MachineResults, Results, sum_machine_ms
from machines.traces import TAKEOVER_BOUNDS_S, format_outages, format_takeovers, trace_slow_writes

T = TypeVar("T")
MIB = 1 << 20
TRANSFER_COUNTERS = "table_sent", "table_received", "background_bytes"
UPLOAD_COUNTERS = "run:shardfence-back", "run:shardfence-repo"
"""A backup of cached rows moves no byte counter, so its progress is the milliseconds of its threads."""
MIN_UPLOAD_MS = 100
FINISHED_SHARE = 0.98
"""A server has finished when it has done this share of its work: the rest is the scrub's and the compactions'."""
JOB_PHASES = "rebalance", "reshard", "backup", "repair", "death", "restore"
FULL_MOVE_COUNT = 200


def print_table(title: str, header: str, rows: Iterable[Sequence[object]]) -> None:
    print(f"\n{title}\n\n| {header} |\n|{'---|' * (header.count('|') + 1)}")
    for row in rows:
        print("|", " | ".join(map(str, row)), "|")


def get_percentile(ordered: Sequence[T], fraction: float) -> T:
    return ordered[min(len(ordered) - 1, int(len(ordered) * fraction))]


def format_shares(counts: Counter[str], total: float, count: int) -> str:
    return ", ".join(f"{name} {100 * value / max(1, total):.0f}%" for name, value in counts.most_common(count))


def select_threads(changes: Counter[str], prefix: str) -> Counter[str]:
    return Counter({name.removeprefix(prefix): value for name, value in changes.items() if name.startswith(prefix)})


class PhaseReport:
    def __init__(self, results: Results, phase: Json) -> None:
        self.results = results
        self.phase = phase
        self.start_s: float = phase["start"]
        self.end_s: float = phase["end"]
        self.label = phase["name"] + (" (failed)" if "error" in phase else "")
        self.servers = results.select_machines("server")
        self.changes = {server: server.sum_changes(self.start_s, self.end_s + 1) for server in self.servers}
        self.progress_counters, min_progress = (UPLOAD_COUNTERS, MIN_UPLOAD_MS) if phase["name"] == "backup" else (TRANSFER_COUNTERS, MIB)
        working = [server for server in self.servers if self.sum_progress(self.changes[server]) > min_progress]
        self.finish_times = sorted(((self.find_finish_s(server), server) for server in working), key=lambda pair: pair[0])
        self.is_job = phase["name"] in JOB_PHASES and bool(working)
        self.measured_end_s = self.start_s + get_percentile(self.finish_times, 0.9)[0] if self.is_job else self.end_s

    def sum_progress(self, changes: Counter[str] | Json) -> int:
        return sum(max(0, change) for name, change in changes.items() if name.startswith(self.progress_counters))

    def find_finish_s(self, server: MachineResults) -> float:
        remaining_progress = FINISHED_SHARE * self.sum_progress(self.changes[server])
        for sample in server.select_samples(self.start_s, self.end_s + 1):
            remaining_progress -= self.sum_progress(sample["changes"])
            if remaining_progress <= 0:
                return float(sample["time"] - self.start_s)
        return self.end_s - self.start_s

    def get_hardware_mib_per_s(self, role: str) -> float:
        limits = self.results.select_events(role, "limits") or [{"link_mib_per_s": math.nan, "disk_mib_per_s": math.nan}]
        return float(statistics.median(min(limit["link_mib_per_s"], limit["disk_mib_per_s"]) for limit in limits))

    def compute_limit_s(self) -> float:
        """The compressed bytes over the summed rate of the machines that must receive them, or send them if that is less."""
        received = [changes["table_received_bytes_total"] for changes in self.changes.values()]
        recipient_count = max(1, sum(byte_count > MIB for byte_count in received))
        output = self.phase.get("output", {})
        stored_bytes = output.get("total_byte_count" if self.phase["name"] == "restore" else "added_byte_count", 0)
        store_s = stored_bytes / MIB / len(self.results.select_machines("store")) / self.get_hardware_mib_per_s("store")
        return float(max(store_s, sum(received) / MIB / recipient_count / self.get_hardware_mib_per_s("server")))

    def count_moved_bytes(self) -> int:
        placements = self.results.select_events("operator", "placement")
        before = [placement["bytes_moved"] for placement in placements if placement["time"] <= self.start_s]
        after = [placement["bytes_moved"] for placement in placements if placement["time"] >= self.end_s]
        return int(after[0] - before[-1]) if before and after else 0

    def format_times(self) -> list[object]:
        output = self.phase.get("output", {})
        logical_bytes = self.phase.get("lost_bytes") or output.get("byte_count") or self.count_moved_bytes()
        received_bytes = sum(changes["table_received_bytes_total"] for changes in self.changes.values())
        wire_bytes = output.get("added_byte_count", 0) if self.phase["name"] == "backup" else received_bytes
        finishes = " / ".join(f"{get_percentile(self.finish_times, fraction)[0]:.0f}" for fraction in (0.5, 0.9, 1))
        sizes = f"{logical_bytes / MIB / 1024:.1f}" if logical_bytes > 0 else "", f"{wire_bytes / MIB / 1024:.1f}"
        return [self.label, *sizes, f"{self.end_s - self.start_s:.0f}", f"{self.compute_limit_s():.1f}", len(self.finish_times), finishes]

    def format_shares(self, role: str) -> list[object]:
        """Sending is the kernel's time and that of all other processes, such as a virtual network's."""
        machines = [server for _, server in self.finish_times] if self.is_job and role == "server" else self.results.select_machines(role)
        each = [machine.sum_changes(self.start_s, self.measured_end_s) for machine in machines]
        totals: Counter[str] = sum(each, Counter())
        machine_ms = sum_machine_ms(totals)
        # Each node's samples have the whole machine's time, but only its own process's.
        user_ms = sum(changes["user_ms"] * self.results.node_counts_by_host[machine.host] for machine, changes in zip(machines, each))
        shares = user_ms, totals["busy_ms"] - user_ms, totals["iowait_ms"], totals["steal_ms"], totals["idle_ms"]
        busiest = max(changes["busy_ms"] / sum_machine_ms(changes) for changes in each)
        machine_s = len(machines) * max(1, self.measured_end_s - self.start_s)
        rates = f"{totals['sent_bytes'] / MIB / machine_s:.1f}, {totals['sent_packets'] / machine_s:.0f}", f"{totals['disk_busy_ms'] / machine_s / 10:.0f}%"
        threads = format_shares(select_threads(totals, "run:"), machine_s * 1000, 5)
        return [self.label, *(f"{100 * share / machine_ms:.0f}%" for share in shares), f"{100 * busiest:.0f}%", *rates, threads]

    def format_waits(self) -> list[object]:
        states = self.results.select_events("operator", "cluster", self.start_s, self.measured_end_s)
        waits: Counter[str] = sum((Counter(state["move_waits"]) for state in states), Counter())
        totals: Counter[str] = sum((server.sum_changes(self.start_s, self.measured_end_s) for server in self.servers), Counter())
        queues = format_shares(select_threads(totals, "queue:"), sum_machine_ms(totals), 3)
        return [self.label, f"{waits.total() / max(1, len(states)):.0f}", format_shares(waits, waits.total(), 4), queues]

    def format_tail(self) -> list[object]:
        """Compares the last three servers with the median one."""
        median_progress = statistics.median(self.sum_progress(self.changes[server]) for _, server in self.finish_times)
        cells = []
        for finish_s, server in reversed(self.finish_times[-3:]):
            changes = server.sum_changes(self.start_s, self.start_s + finish_s)
            busy, steal = (100 * changes[name] / sum_machine_ms(changes) for name in ("busy_ms", "steal_ms"))
            work = self.sum_progress(changes) / median_progress
            cells.append(f"{server.name}: {work:.1f} times the work, {busy:.0f}% busy, {steal:.0f}% stolen")
        return [self.label, "; ".join(cells)]

    def format_writes(self) -> list[object]:
        """The operator's own writes go to the chunks that move."""
        loaders = self.results.select_machines("loader")
        writers = [[loader for loader in loaders if protocol in loader.protocols] for protocol in ("java", "resp")]
        java, resp, moving = (self.select_windows(machines) for machines in (*writers, self.results.select_machines("operator")))
        write_count = sum(sum(window["counts_by_us"].values()) for window in java + resp)
        terms = [state["term"] for state in self.results.select_events("operator", "cluster", self.start_s, self.end_s)] or [0]
        fault_count = len(self.results.select_events("coordinator", "fault", self.start_s, self.end_s))
        elections = f"{terms[-1] - terms[0]}, {fault_count}", sum(changes["elections_total"] for changes in self.changes.values())
        return [self.label, f"{write_count / (self.end_s - self.start_s):,.0f}", *map(format_windows, (java, resp, moving)), *elections]

    def select_windows(self, machines: list[MachineResults]) -> list[Json]:
        return [window for machine in machines for window in machine.events["writes"] if self.start_s <= window["time"] <= self.end_s]


def format_windows(windows: list[Json]) -> str:
    counts: Counter[int] = Counter()
    for window in windows:
        counts.update({int(latency_us): count for latency_us, count in window["counts_by_us"].items()})
    failure_count = sum(window["failures"] for window in windows)
    if not counts:
        return f"none; {failure_count}" if windows else ""
    slowest_ms = max(window.get("slowest_ms", 0) for window in windows)
    return f"{find_latency_ms(counts, 0.5):.1f} / {find_latency_ms(counts, 0.99):.0f} / {slowest_ms:.0f}; {failure_count}"


def find_latency_ms(counts_by_us: Counter[int], fraction: float) -> float:
    remaining_count = fraction * counts_by_us.total()
    for latency_us in sorted(counts_by_us):
        remaining_count -= counts_by_us[latency_us]
        if remaining_count <= 0:
            break
    return latency_us / 1000


def format_commands(results: Results) -> Iterable[list[object]]:
    settings = results.select_events("coordinator", "faults")
    commands_by_kind: dict[str, list[Json]] = defaultdict(list)
    for command in results.select_events("operator", "stop") + results.select_events("operator", "abort"):
        kinds = [["none"], *(setting["kinds"] for setting in settings if setting["time"] <= command["time"])][-1]
        commands_by_kind[get_fault_kind(kinds, command["time"])].append(command)
    for kind in filter(commands_by_kind.__contains__, FAULT_KINDS):
        commands = sorted(commands_by_kind[kind], key=lambda command: command["ms"])
        abort_count = sum(command["type"] == "abort" for command in commands)
        full = [command for command in commands if command["move_count"] >= FULL_MOVE_COUNT]
        counts = f"{len(commands) - abort_count}, {abort_count}"
        yield [kind, counts, format_latencies(commands), len(full), format_latencies(full), commands[-1]["id"]]


def format_latencies(ordered_commands: list[Json]) -> str:
    fractions = (0.5, 0.9, 0.99, 1) if ordered_commands else ()
    return " / ".join(f"{get_percentile(ordered_commands, fraction)['ms']:.0f}" for fraction in fractions)


def print_report(options: Namespace) -> None:
    """Prints the tables."""
    results = Results(options.archives)
    phases = [PhaseReport(results, phase) for phase in results.select_events("operator", "phase") if phase["name"] not in ("history", "idle")]
    jobs = [phase for phase in phases if phase.is_job]
    checks = [check["report"]["passed"] for role in ("loader", "operator") for check in results.select_events(role, "check")]
    print(f"{len(phases[0].servers)} servers. {sum(checks)} of {len(checks)} histories passed.")
    if comparisons := results.select_events("loader", "comparison"):
        totals = (sum(comparison[name] for comparison in comparisons) for name in ("passed", "row_count"))
        print("{} of {count} comparisons passed, of {:,} rows in all.".format(*totals, count=len(comparisons)))
    for role in "server", "store":
        print(f"The median {role}'s link and disk carry {phases[0].get_hardware_mib_per_s(role):.0f} MiB/s.")
    header = "Phase | Rows, GiB | Transferred, GiB | Time, s | Limit, s | Servers at work | 50% / 90% / all finished, s"
    print_table("Times", header, (phase.format_times() for phase in jobs))
    header = "Phase | Computing | Sending | Disk | Stolen | Idle | Busiest machine | MiB/s, packets/s sent | Disk busy | Threads, of a core"
    for role in "server", "coordinator", "store", "loader":
        print_table(f"Time of the {role}s, up to the 90%", header, (phase.format_shares(role) for phase in phases))
    header = "Phase | Open moves | What they waited for | Servers' threads that waited for a core"
    print_table("Waiting, up to the 90%", header, (phase.format_waits() for phase in phases))
    print_table("The last servers", "Phase | Compared with the median server", (phase.format_tail() for phase in jobs))
    header = "Phase | Writes/s | Java: p50 / p99 / max, ms; failed operations | RESP | To moving chunks | Coordinator terms, faults | Shard elections"
    print_table("Users", header, (phase.format_writes() for phase in phases))
    traces = ([phase.label, *trace] for phase in phases if (trace := trace_slow_writes(results, phase.start_s, phase.end_s)))
    print_table("The slowest writes", "Phase | The slowest | Its replicas | The server with a replica for most of the slowest", traces)
    print_table("Outages", "Fault | Slowest write, ms | Failed operations | Last write of over 1 s ended after, s", format_outages(results))
    header = f"Fault | Stops, aborts | p50 / p90 / p99 / max, ms | Beside {FULL_MOVE_COUNT} moves or more | Of those | The slowest"
    print_table("Time to safe", header, format_commands(results))
    header = f"Fault | Count | {' | '.join(f'To {bound} s' for bound in TAKEOVER_BOUNDS_S[1:])} | The first 0.5 s over the last interval"
    print_table("Commits a second after a fault of the leader", header, format_takeovers(results))
