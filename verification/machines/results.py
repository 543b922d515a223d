"""The events of all machines, read from the archives of `collect`."""

import bisect
import json
import tarfile
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

from blackbox.record import Json


def sum_machine_ms(changes: Counter[str]) -> int:
    return max(1, sum(changes[name] for name in ("busy_ms", "idle_ms", "iowait_ms", "steal_ms")))


class MachineResults:
    def __init__(self, path: Path) -> None:
        self.events: dict[str, list[Json]] = defaultdict(list)
        with tarfile.open(path) as archive:
            for member in archive:
                if member.name.endswith(".jsonl") and (file := archive.extractfile(member)):
                    # The last line of a file that is still being written may be incomplete.
                    for event in map(json.loads, file.read().split(b"\n")[:-1]):
                        self.events[event["type"]].append(event)
        self.name: str = self.events["machine"][0]["name"]
        self.role: str = self.events["machine"][0]["role"]
        self.host: str = self.events["machine"][0]["host"]
        self.protocols = {load["protocol"] for load in self.events["load"]}
        self.samples = self.events["sample"]
        self.sample_times = [sample["time"] for sample in self.samples]

    def select_samples(self, start_s: float, end_s: float) -> list[Json]:
        return self.samples[bisect.bisect(self.sample_times, start_s) : bisect.bisect(self.sample_times, end_s)]

    def sum_changes(self, start_s: float, end_s: float) -> Counter[str]:
        totals: Counter[str] = Counter()
        for sample in self.select_samples(start_s, end_s):
            # The counters of a restarted process begin at 0.
            totals.update({name: change for name, change in sample["changes"].items() if change > 0})
        return totals


class Results:
    def __init__(self, paths: Iterable[Path]) -> None:
        self.machines = [MachineResults(path) for path in paths]
        self.node_counts_by_host = Counter(machine.host for machine in self.machines)

    def select_machines(self, role: str) -> list[MachineResults]:
        return [machine for machine in self.machines if machine.role == role]

    def select_events(self, role: str, event_type: str, start_s: float = 0, end_s: float = float("inf")) -> list[Json]:
        events = (event for machine in self.select_machines(role) for event in machine.events[event_type])
        return sorted((event for event in events if start_s <= event["time"] <= end_s), key=lambda event: event["time"])
