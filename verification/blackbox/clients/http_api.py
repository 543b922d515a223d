"""An HTTP client that makes exactly one attempt at one node for each call."""

import json
import re
from collections import defaultdict
from http.client import HTTPConnection, HTTPException

from blackbox.clients.cluster_file import ClusterFile, Node
from blackbox.record import Json


class HttpApi:
    def __init__(self, cluster: ClusterFile) -> None:
        self.cluster = cluster
        self.idle_connections: dict[Node, list[HTTPConnection]] = defaultdict(list)

    def send_request(
        self, node: Node, path: str, body: Json | None = None, timeout_s: float = 7, token: str | None = None
    ) -> tuple[int | None, Json | None]:
        """Sends a POST if there is a body and a GET otherwise. Returns (None, None) if no reply arrives."""
        code, content = self.exchange_bytes(node, path, body, timeout_s, token)
        return code, None if code is None else json.loads(content)

    def get_metric_sum(self, node: Node, name: str) -> float:
        """Sums the series of one metric over its labels. Returns 0 if no reply arrives."""
        _, content = self.exchange_bytes(node, "/metrics", None, 7, None)
        return sum(map(float, re.findall(rf"^{name}(?:{{.*}})? (.+)$", content.decode(), re.MULTILINE)))

    def exchange_bytes(
        self, node: Node, path: str, body: Json | None, timeout_s: float, token: str | None
    ) -> tuple[int | None, bytes]:
        token = token or self.cluster.token
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        connection = self.acquire_connection(node)
        try:
            connection.sock = connection.sock or self.cluster.open_socket(node.host, node.http_port, timeout_s)
            connection.sock.settimeout(timeout_s)
            method, payload = ("GET", None) if body is None else ("POST", json.dumps(body).encode())
            connection.request(method, path, payload, headers)
            response = connection.getresponse()
            content = response.read()
        except (OSError, HTTPException):
            connection.close()
            self.idle_connections.pop(node, None)
            return None, b""
        self.idle_connections[node].append(connection)
        return response.status, content

    def acquire_connection(self, node: Node) -> HTTPConnection:
        try:
            return self.idle_connections[node].pop()
        except IndexError:
            return HTTPConnection(node.host, node.http_port)
