"""Relates the slowest writes to their shards and servers, and faults to what users saw."""

import bisect
import itertools
from collections import Counter
from collections.abc import Iterable

from blackbox.record import Json
from machines.faults import FAULT_INTERVAL_S, FAULT_KINDS
from machines.results import Results, sum_machine_ms

TRACED_WINDOW_COUNT = 200
SILENCE_OBSERVATION_S = 20
TAKEOVER_BOUNDS_S = 0, 0.25, 0.5, 0.75, 1, 1.5, FAULT_INTERVAL_S


def find_owner(history: Json, position: str, unix_s: float) -> tuple[int, bool]:
    """Returns the shard that owned `position` at `unix_s`, and whether it changed its owner within 5 s of that."""
    changes = [change for change in history["changes"] if change["start"] <= position <= change["end"]]
    is_moving = any(abs(change["time_us"] / 1e6 - unix_s) < 5 for change in changes)
    later = [change["from"] for change in changes if change["time_us"] / 1e6 > unix_s]
    final = [run["owner"] for run in history["runs"] if run["start"] <= position <= run["end"]]
    return (later + final)[0], is_moving


def trace_slow_writes(results: Results, start_s: float, end_s: float) -> list[object]:
    """Describes the slowest write, and names the server that had a replica for most of the windows' slowest writes."""
    histories = results.select_events("operator", "history", end_s)
    placements = results.select_events("operator", "placement", end_s)
    windows = [window for window in results.select_events("loader", "writes", start_s, end_s) if "slowest_ms" in window]
    if not (histories and placements and windows):
        return []
    windows = sorted(windows, key=lambda window: -window["slowest_ms"])[:TRACED_WINDOW_COUNT]
    shards = {shard["shard"]: shard for shard in placements[0]["shards"]}
    owners = [find_owner(histories[0], window["slowest_position"], window["slowest_sent"]) for window in windows]
    name, count = Counter(name for shard, _ in owners for name in shards[shard]["replicas"]).most_common(1)[0]
    shard, is_moving = owners[0]
    sent_s, latency_ms = windows[0]["slowest_sent"], windows[0]["slowest_ms"]
    replicas = [describe_server(results, replica, sent_s - 1, sent_s + latency_ms / 1000 + 1) for replica in shards[shard]["replicas"]]
    write = f"{latency_ms:.0f} ms at {sent_s - start_s:.1f} s, shard {shard}{', whose chunk moved' if is_moving else ''}"
    return [write, "; ".join(replicas), f"{describe_server(results, name, start_s, end_s)}: {count} of {len(windows)}"]


def describe_server(results: Results, name: str, start_s: float, end_s: float) -> str:
    changes = next(server for server in results.select_machines("server") if server.name == name).sum_changes(start_s, end_s)
    machine_ms = sum_machine_ms(changes)
    return f"{name} ({100 * changes['busy_ms'] / machine_ms:.0f}% busy, {100 * changes['steal_ms'] / machine_ms:.0f}% stolen)"


def format_takeovers(results: Results) -> Iterable[list[object]]:
    """Gives the commits a second during rebalances, by the time since a fault of the leader. The last interval has the steady rate."""
    histories = results.select_events("operator", "history")
    commit_times = sorted(change["time_us"] / 1e6 for history in histories[-1:] for change in history["changes"])
    faults = []
    for phase in results.select_events("operator", "phase"):
        times = [time for time in commit_times if phase["start"] <= time <= phase["end"]]
        if phase["name"] == "rebalance" and times:
            faults += results.select_events("coordinator", "fault", times[0], times[-1] - FAULT_INTERVAL_S)

    def compute_rate(fault_times: list[float], start_s: float, end_s: float) -> float:
        counts = (bisect.bisect(commit_times, time + end_s) - bisect.bisect(commit_times, time + start_s) for time in fault_times)
        return sum(counts) / len(fault_times) / (end_s - start_s)

    for kind in FAULT_KINDS:
        if fault_times := [fault["time"] for fault in faults if fault["kind"] == kind]:
            rates = [compute_rate(fault_times, *bounds) for bounds in itertools.pairwise(TAKEOVER_BOUNDS_S)]
            share = compute_rate(fault_times, 0, 0.5) / max(1, rates[-1])
            yield [kind, len(fault_times), *(f"{rate:,.0f}" for rate in rates), f"{100 * share:.0f}%"]


def format_outages(results: Results) -> Iterable[list[object]]:
    """A silence is observed for a fixed time. A power cut is observed from the servers' start until every shard serves."""
    for fault in results.select_events("server", "fault"):
        yield ["A server falls silent", *summarize_windows(results, fault["time"], fault["time"] + SILENCE_OBSERVATION_S)]
    for phase in results.select_events("operator", "phase"):
        if phase["name"] == "recovery":
            yield ["The start after a power cut", *summarize_windows(results, phase["start"], phase["end"] + SILENCE_OBSERVATION_S)]


def summarize_windows(results: Results, start_s: float, end_s: float) -> list[object]:
    windows = results.select_events("loader", "writes", start_s, end_s)
    slowest_ms = max((window.get("slowest_ms", 0) for window in windows), default=0)
    last_slow_s = max((window["time"] for window in windows if window.get("slowest_ms", 0) > 1000), default=start_s)
    return [f"{slowest_ms:.0f}", sum(window["failures"] for window in windows), f"{last_slow_s - start_s:.1f}"]
