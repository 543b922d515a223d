"""Starts each store on loopback with durable writes, and with each server on its own cores."""

import json
import os
import socket
import ssl
import subprocess
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

START_TIMEOUT_S = 60
SHARD_COUNT = 9
PEER_PACKAGES = {"valkey": "valkey-server=9.1", "kvrocks": "kvrocks=2.14"}
VALKEY_SETTINGS = [
    "appendonly yes",
    "appendfsync always",
    'save ""',
    "hz 100",
    "repl-diskless-sync-delay 0",
    "client-output-buffer-limit replica 0 0 0",
]


@dataclass(frozen=True)
class Setup:
    directory: Path
    install_directory: Path
    base_port: int
    server_cpus: list[str]
    """One CPU list of `taskset` for each replica."""
    other_cpus: str
    launcher: Path
    node_options: str
    tls: bool
    memory_mib: int


@dataclass
class Store:
    """The processes of one store. `close` kills them."""

    setup: Setup
    ports: list[int] = field(default_factory=list)
    wait_command: str = ""
    """Follows each batch of writes, and returns once a replica has them too."""
    load_mset_count: int = 1
    password: str | None = None
    processes: list[subprocess.Popen[bytes]] = field(default_factory=list)
    server_pids: list[int] = field(default_factory=list)

    def start_process(self, cpus: str, command: Sequence[object], environment: dict[str, str] | None = None) -> int:
        with (self.setup.directory / f"process-{len(self.processes)}.log").open("w") as log:
            words = ["taskset", "-c", cpus, *map(str, command)]
            variables = os.environ | (environment or {})
            process = subprocess.Popen(words, stdout=log, stderr=log, env=variables, start_new_session=True)
        self.processes.append(process)
        return process.pid

    def close(self) -> None:
        for process in self.processes:
            # The group includes the child process of Valkey's AOF rewrite.
            if process.poll() is None:
                os.killpg(process.pid, 9)
            process.wait()


def encode_command(*words: object) -> str:
    return f"*{len(words)}\r\n" + "".join(f"${len(str(word))}\r\n{word}\r\n" for word in words)


def send_command(port: int, *words: object, password: str | None = None) -> str:
    """A `password` selects TLS."""
    with ExitStack() as stack:
        connection = stack.enter_context(socket.create_connection(("127.0.0.1", port), timeout=5))
        if password:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname = False
            context.verify_mode = ssl.CERT_NONE
            connection = stack.enter_context(context.wrap_socket(connection))
            connection.sendall(encode_command("AUTH", password).encode())
            connection.recv(1 << 16)
        connection.sendall(encode_command(*words).encode())
        return connection.recv(1 << 16).decode(errors="replace")


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline_s = time.monotonic() + START_TIMEOUT_S
    while time.monotonic() < deadline_s:
        try:
            if condition():
                return
        except OSError:
            pass
        time.sleep(0.1)
    raise TimeoutError(f"{description} was not ready within {START_TIMEOUT_S} s")


def wait_for_reply(port: int, expected_text: str, *words: object, password: str | None = None) -> None:
    wait_until(f"port {port}", lambda: expected_text in send_command(port, *words, password=password))


def install_peer(install_directory: Path, name: str) -> Path:
    """Returns the server program, which micromamba installs from conda-forge unless an earlier run has."""
    package = PEER_PACKAGES[name]
    prefix = install_directory / package.replace("=", "-")
    if not prefix.exists():
        subprocess.run(["micromamba", "create", "-y", "-q", "-p", prefix, "-c", "conda-forge", package], check=True)
    return prefix / "bin" / package.partition("=")[0]


def start_shardfence(store: Store, replica_count: int) -> None:
    """Every server has a replica of every shard, leads its share of them, and gets its share of the connections."""
    setup = store.setup
    cluster_path = setup.directory / "cluster.yaml"
    environment = {"SHARDFENCE_CLUSTER": str(cluster_path)}
    port = setup.base_port
    names = [f"s{index}" for index in range(replica_count)]
    nodes: list[dict[str, object]] = [{"name": "c", "role": "coordinator", "peer_port": port, "http_port": port + 1}]
    for name in names:
        port += 3
        store.ports.append(port + 2)
        ports = {"peer_port": port, "http_port": port + 1, "resp_port": port + 2}
        nodes.append({"name": name, "role": "server", "storage_memory_mib": setup.memory_mib, **ports})
    cluster = {
        "version": 1,
        "cluster_id": "serving",
        "chunks": 128 * SHARD_COUNT,
        "stopped": True,
        "nodes": [
            {"id": index + 1, "host": "127.0.0.1", "data_directory": node["name"], **node}
            for index, node in enumerate(nodes)
        ],
        "shards": [
            {"id": shard, "replicas": [names[(shard + offset) % replica_count] for offset in range(replica_count)]}
            for shard in range(SHARD_COUNT)
        ],
    }
    if setup.tls:
        arguments = ["init", "--dir", str(setup.directory / "init"), "--hosts", "127.0.0.1", "--replicas", "1"]
        subprocess.run([setup.launcher, *arguments], check=True, capture_output=True)
        cluster["credentials_directory"] = "init/credentials"
        store.password = (setup.directory / "init/credentials/resp.password").read_text().strip()
    cluster_path.write_text(json.dumps(cluster))

    store.start_process(setup.other_cpus, [setup.launcher, "coordinator", "--node", "c", "--bootstrap"], environment)
    for name, cpus in zip(names, setup.server_cpus, strict=False):
        options = {"SHARDFENCE_NODE_OPTS": setup.node_options}
        command = [setup.launcher, "server", "--node", name]
        store.server_pids.append(store.start_process(cpus, command, environment | options))
    # A hundred keys cover every shard.
    probe = ["EXISTS", *(f"probe:{index}" for index in range(100))]
    for resp_port in store.ports:
        wait_for_reply(resp_port, ":0\r\n", *probe, password=store.password)


def start_peer(store: Store, name: str, replica_count: int) -> None:
    """Clients use the primary only, which serves reads without confirming that it is still the primary."""
    setup = store.setup
    program = install_peer(setup.install_directory, name)
    store.ports = [setup.base_port]
    for index, cpus in enumerate(setup.server_cpus[:replica_count]):
        directory = setup.directory / f"server-{index}"
        directory.mkdir()
        port = setup.base_port + index
        settings = ["bind 127.0.0.1", f"port {port}", f"dir {directory}"]
        settings += VALKEY_SETTINGS if name == "valkey" else ["rocksdb.write_options.sync yes", "workers 8"]
        settings += [f"slaveof 127.0.0.1 {setup.base_port}"] if index else []
        (directory / "conf").write_text("\n".join(settings) + "\n")
        command = [program, directory / "conf"] if name == "valkey" else [program, "-c", directory / "conf"]
        store.server_pids.append(store.start_process(cpus, command))
        wait_for_reply(port, "master_link_status:up" if index else "role:master", "INFO", "replication")
    if replica_count > 1:
        store.wait_command = encode_command("WAITAOF", 1, 1, 0) if name == "valkey" else encode_command("WAIT", 1, 0)
    # Kvrocks syncs each command of a pipeline by itself.
    store.load_mset_count = 1 if name == "valkey" else 32
