"""Addresses and credentials from a cluster file, in the layout that `init` and `local up` write."""

import re
import socket
import ssl
from dataclasses import dataclass
from pathlib import Path

CERTIFICATE_NAME = "node.shardfence.internal"
CONNECT_TIMEOUT_S = 4.0


@dataclass(frozen=True)
class Node:
    name: str
    role: str
    host: str
    http_port: int
    resp_port: int
    data_directory: Path


class ClusterFile:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.nodes: list[Node] = []
        self.removed_names: set[str] = set()  # `node remove` leaves the node in the file.
        self.reload_nodes()
        self.tls_context: ssl.SSLContext | None = None
        self.token: str | None = None
        self.password: str | None = None
        if match := re.search(r"^credentials_directory: *(.+)$", path.read_text(), re.MULTILINE):
            self.credentials_directory = path.parent / match[1].strip("\"' ")
            self.tls_context = ssl.create_default_context(cafile=self.credentials_directory / "ca.crt")
            self.token = self.read_credential("operator.token")
            self.password = self.read_credential("resp.password")

    def read_credential(self, file_name: str) -> str:
        return (self.credentials_directory / file_name).read_text().strip()

    def reload_nodes(self) -> None:
        entries = re.findall(r"^ *- *\{(.*\brole:.*)\}", self.path.read_text(), re.MULTILINE)
        if not entries:
            raise ValueError(f"{self.path} has no node lines of the form '- {{name: ..., role: ...}}'")
        self.nodes = [node for node in map(self.parse_node, entries) if node.name not in self.removed_names]

    def parse_node(self, entry: str) -> Node:
        values = {name: value.strip("\"' ") for name, value in re.findall(r"(\w+): ([^,]+)", entry)}
        ports = int(values["http_port"]), int(values.get("resp_port", 0))
        return Node(values["name"], values["role"], values["host"], *ports, self.path.parent / values["data_directory"])

    def get_nodes(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def open_socket(self, host: str, port: int, timeout_s: float) -> socket.socket:
        connection = socket.create_connection((host, port), CONNECT_TIMEOUT_S)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self.tls_context:
            connection = self.tls_context.wrap_socket(connection, server_hostname=CERTIFICATE_NAME)
        connection.settimeout(timeout_s)
        return connection
