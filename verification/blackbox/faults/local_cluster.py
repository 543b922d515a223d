"""A loopback cluster made by `init`, with TLS and credentials, whose nodes are child processes."""

import random
import signal
import socket
import subprocess
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path

from blackbox.clients.cli import Cli
from blackbox.clients.cluster_file import ClusterFile, Node

PORT_COUNT = 60
BLOCK_PORT_COUNT = 32
REPLICA_COUNT = 3


def reserve_ports() -> tuple[int, ExitStack]:
    """Returns the first of PORT_COUNT free ports below the ephemeral range, and the sockets that reserve them.

    Like `local up` and the Java tests, it reserves a block by binding a UDP socket to the block's first port.
    """
    for base_port in random.sample(range(24_000, 30_000, BLOCK_PORT_COUNT), 50):
        with suppress(OSError), ExitStack() as reservation:
            for port in range(base_port, base_port + PORT_COUNT, BLOCK_PORT_COUNT):
                reservation.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
            for port in range(base_port, base_port + PORT_COUNT):
                socket.create_server(("127.0.0.1", port)).close()
            return base_port, reservation.pop_all()
    raise RuntimeError(f"found no {PORT_COUNT} consecutive free ports from 24000 to 30000")


class LocalCluster:
    def __init__(self, cli: Cli, directory: Path, chunk_count: int, server_count: int) -> None:
        self.cli = cli
        self.directory = directory
        hosts = ",".join(["127.0.0.1"] * server_count)
        shape = f"--hosts {hosts} --coordinators 3 --shards 8 --chunks {chunk_count}".split()
        base_port, self.port_reservation = reserve_ports()
        cli.require_success("init", "--dir", directory, "--base-port", base_port, *shape)
        self.file = ClusterFile(directory / "cluster.yaml")
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.allowed_replacements: Counter[tuple[str, str]] = Counter()

    def get_running_nodes(self, role: str | None = None) -> list[Node]:
        return [node for node in self.file.nodes if node.name in self.processes and role in (None, node.role)]

    def start_node(self, node: Node, bootstrap: bool = False) -> None:
        command = [str(self.cli.launcher), node.role, "--node", node.name, "--cluster", str(self.file.path)]
        with (self.directory / f"{node.name}.log").open("ab") as log:
            flags = ["--bootstrap"] if bootstrap else []
            self.processes[node.name] = subprocess.Popen(
                command + flags, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def send_signal(self, node: Node, signal_number: signal.Signals) -> None:
        self.processes[node.name].send_signal(signal_number)

    def end_nodes(self, nodes: list[Node], signal_number: signal.Signals = signal.SIGKILL) -> list[int]:
        """Signals all nodes before it waits for any, and returns their exit codes."""
        for node in nodes:
            self.send_signal(node, signal_number)
        exit_codes = [self.processes[node.name].wait(timeout=60) for node in nodes]
        for node in nodes:
            del self.processes[node.name]
        return exit_codes

    def require_running(self) -> None:
        for name, process in self.processes.items():
            if process.poll() is not None:
                raise RuntimeError(f"{name} exited with {process.returncode}; see {self.directory / name}.log")

    def get_peak_memory_mib(self) -> int:
        lines = (
            line
            for each in self.processes.values()
            for line in Path(f"/proc/{each.pid}/status").read_text().splitlines()
        )
        return max(int(line.split()[1]) for line in lines if line.startswith("VmHWM:")) // 1024

    def close(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()
