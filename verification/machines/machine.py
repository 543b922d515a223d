"""One machine of a run: its roles, its event log and its background processes."""

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from blackbox.clients.cluster_file import ClusterFile, Node
from blackbox.clients.http_api import HttpApi

LAYOUT_FILE_NAME = "machines.json"
KEY_FILE_NAME = "backup.key"


def wait_until(description: str, condition: Callable[[], object], timeout_s: float, interval_s: float = 0.25) -> None:
    deadline_s = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"timed out after {timeout_s:.0f} s waiting until {description}")
        time.sleep(interval_s)


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def read_stat_fields(pid: int) -> list[str]:
    """Returns the fields of /proc/PID/stat from the state on, or none if the process has been reaped."""
    with suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return []


@dataclass(frozen=True)
class Layout:
    """The hosts and settings of a run that the cluster file does not name."""

    operator: str
    loaders: list[str]
    stores: list[str]
    base_port: int
    initial_shard_count: int


class Machine:
    def __init__(self, launcher: Path, bench_launcher: Path, setup_directory: Path, host: str, directory: Path) -> None:
        self.launcher = launcher
        self.bench_launcher = bench_launcher
        self.setup_directory = setup_directory
        self.directory = directory
        self.cluster = ClusterFile(setup_directory / "cluster.yaml")
        self.http = HttpApi(self.cluster)
        self.layout = Layout(**json.loads((setup_directory / LAYOUT_FILE_NAME).read_text()))
        self.node: Node | None = next((node for node in self.cluster.nodes if host in (node.host, node.name)), None)
        self.name = host
        self.host = self.node.host if self.node else host
        self.role = self.find_role()
        self.results_directory = directory / "results"
        self.results_directory.mkdir(parents=True, exist_ok=True)
        self.sink_port = self.layout.base_port + 100
        self.forwarder_port = self.layout.base_port + 101

    def find_role(self) -> str:
        hosts_by_role = {"operator": [self.layout.operator], "loader": self.layout.loaders, "store": self.layout.stores}
        roles = [role for role, hosts in hosts_by_role.items() if self.host in hosts]
        roles += [node.role for node in self.cluster.nodes if self.name in (node.host, node.name)]
        if len(roles) != 1:
            raise ValueError(f"--host {self.name} must have exactly one role in {self.setup_directory}, but has {roles}")
        return roles[0]

    def get_environment(self) -> dict[str, str]:
        inherited = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
        return inherited | {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.forwarder_port}",
            "AWS_ACCESS_KEY_ID": "access",
            "AWS_SECRET_ACCESS_KEY": "secret",
            "AWS_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "SHARDFENCE_CLUSTER": str(self.cluster.path),
            "SHARDFENCE_KEY_FILE": str(self.setup_directory / KEY_FILE_NAME),
        }

    def record_event(self, event_type: str, **fields: object) -> None:
        line = json.dumps({"type": event_type, "time": round(time.time(), 3), **fields}, separators=(",", ":"))
        with (self.results_directory / "events.jsonl").open("a") as file:
            file.write(line + "\n")

    def start_process(self, name: str, command: Sequence[object], **options: Any) -> "subprocess.Popen[bytes]":
        """Starts a process that outlives this stage, with its output in NAME.log."""
        if self.find_pid(name):
            raise RuntimeError(f"process {name} is already running on {self.host}")
        with (self.results_directory / f"{name}.log").open("ab") as log:
            defaults = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, "cwd": self.directory}
            arguments = list(map(str, command))
            process = subprocess.Popen(arguments, env=self.get_environment(), start_new_session=True, **defaults | options)
        (self.directory / f"{name}.pid").write_text(f"{process.pid} {read_stat_fields(process.pid)[19]}")
        return process

    def start_stage(self, stage: str, *arguments: object) -> None:
        """Runs another stage of this program in the background."""
        common = ["--launcher", self.launcher, "--setup", self.setup_directory, "--host", self.name]
        command = [sys.executable, "-m", "machines", *common, "--directory", self.directory, stage, *arguments]
        self.start_process(stage, command, cwd=Path(__file__).resolve().parents[1])

    def find_pid(self, name: str) -> int | None:
        """The recorded start time distinguishes the process from a later one with its pid."""
        with suppress(FileNotFoundError, ValueError):
            pid, start_ticks = (self.directory / f"{name}.pid").read_text().split()
            fields = read_stat_fields(int(pid))
            # The main thread of a killed process becomes a zombie before its other threads have closed its files.
            if fields and fields[19] == start_ticks and (fields[0] != "Z" or int(fields[17]) > 1):
                return int(pid)
        return None

    def send_signal(self, name: str, number: signal.Signals) -> None:
        if pid := self.find_pid(name):
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    def end_process(self, name: str, number: signal.Signals = signal.SIGKILL) -> None:
        self.send_signal(name, number)
        wait_until(f"process {name} has exited", lambda: not self.find_pid(name), 60, 0.005)

    def start_node(self, *options: str) -> None:
        assert self.node
        self.start_process("node", [self.launcher, self.node.role, "--node", self.node.name, *options])
