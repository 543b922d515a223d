"""A blocking RESP2 client that never resends a command."""

from dataclasses import dataclass
from typing import Any

from blackbox.clients.cluster_file import ClusterFile, Node

REPLY_TIMEOUT_S = 15.0  # Outlasts the pause of a router in any scenario.


@dataclass(frozen=True)
class ErrorReply:
    message: str


def encode_command(*arguments: str) -> bytes:
    parts = [argument.encode() for argument in arguments]
    return b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%b\r\n" % (len(part), part) for part in parts)


class RespConnection:
    """Every method raises OSError if the connection fails, after which the caller must close it."""

    def __init__(
        self, cluster: ClusterFile, node: Node, authenticate: bool = True, timeout_s: float = REPLY_TIMEOUT_S
    ) -> None:
        self.node = node
        self.socket = cluster.open_socket(node.host, node.resp_port, timeout_s)
        self.reader = self.socket.makefile("rb")
        if authenticate and cluster.password and (reply := self.execute_command("AUTH", cluster.password)) != "OK":
            raise ConnectionError(f"{node.name} answered AUTH with {reply}")

    def execute_command(self, *arguments: str) -> Any:
        self.send_pipeline([arguments])
        return self.read_reply()

    def send_pipeline(self, commands: list[tuple[str, ...]]) -> None:
        self.socket.sendall(b"".join(encode_command(*command) for command in commands))

    def read_reply(self) -> Any:
        line = self.reader.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the connection closed before the reply")
        marker, text = line[:1], line[1:-2].decode("latin-1")
        if marker == b"+":
            return text
        if marker == b"-":
            return ErrorReply(text)
        if marker == b":":
            return int(text)
        if marker == b"*":
            return None if text == "-1" else [self.read_reply() for _ in range(int(text))]
        if marker != b"$":
            raise ValueError(f"{self.node.name} sent the malformed reply {line!r}")
        if text == "-1":
            return None
        payload = self.reader.read(int(text) + 2)
        if len(payload) < int(text) + 2:
            raise ConnectionError("the connection closed inside the reply")
        return payload[:-2].decode("latin-1")

    def close(self) -> None:
        self.reader.close()
        self.socket.close()
