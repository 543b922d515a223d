"""Reads, writes and scans through the routers."""

import time
from typing import Any

from blackbox.clients.resp import ErrorReply, RespConnection
from blackbox.record import Operation, Scan
from blackbox.session import Session
from blackbox.workloads.keys import KeySpace, decode_value, encode_value

KINDS = ["get"] * 6 + ["exists"] + ["set"] * 3 + ["set_nx", "set_xx", "delete"] * 2
CONNECTION_ERROR = ErrorReply("CONNECTION failed before the reply")
THINK_TIME_S = 0.012
READ_BATCH_SIZE = 200


def build_command(kind: str, key: str, token: str | None) -> tuple[str, ...]:
    if token is None:
        return {"get": "GET", "exists": "EXISTS", "delete": "DEL"}[kind], key
    return "SET", key, encode_value(token), *{"set": (), "set_nx": ("NX",), "set_xx": ("XX",)}[kind]


def set_error(operation: Operation, reply: ErrorReply) -> None:
    is_unknown = reply is CONNECTION_ERROR or reply.message.startswith("UNKNOWN")
    operation.status, operation.error = "unknown" if is_unknown else "failed", reply.message


class DataClient:
    """One connection at a time. It stays with a router, so that a paused router does not collect every client."""

    def __init__(self, session: Session, keys: KeySpace, name: str) -> None:
        self.session = session
        self.keys = keys
        self.name = name
        self.random = session.create_random(name)
        self.connection: RespConnection | None = None

    def get_operation_list(self) -> list[Operation]:
        return self.session.record.operations

    def create_token(self) -> str:
        return f"v{next(self.session.sequence)}"

    def try_connect(self) -> RespConnection | None:
        try:
            return RespConnection(self.session.cluster, self.random.choice(self.session.cluster.get_nodes("server")))
        except OSError:
            return None

    def disconnect_router(self) -> None:
        if self.connection:
            self.connection.close()
        self.connection = None

    def write_commands(self, connection: RespConnection, commands: list[tuple[str, ...]]) -> None:
        connection.send_pipeline(commands)

    def send_commands(self, commands: list[tuple[str, ...]]) -> tuple[list[tuple[Any, float]], float, str]:
        """Returns each reply with its time of arrival, the time of sending and the router's name."""
        connection = self.connection = self.connection or self.session.wait_until("a router", self.try_connect)
        begin_s = time.monotonic()
        replies = []
        try:
            self.write_commands(connection, commands)
            for _ in commands:
                replies.append((connection.read_reply(), time.monotonic()))
        except OSError:
            replies += [(CONNECTION_ERROR, time.monotonic())] * (len(commands) - len(replies))
        if any(isinstance(reply, ErrorReply) for reply, _ in replies) or self.random.random() < 0.002:
            self.disconnect_router()
        return replies, begin_s, connection.node.name

    def run_operations(self, requests: list[tuple[str, str]]) -> list[Operation]:
        """Sends (kind, key) pairs as one pipeline, and records them."""
        tokens = [self.create_token() if kind.startswith("set") else None for kind, _ in requests]
        commands = [build_command(kind, key, token) for (kind, key), token in zip(requests, tokens)]
        replies, begin_s, node = self.send_commands(commands)
        operations = []
        for (kind, key), token, (reply, end_s) in zip(requests, tokens, replies):
            operation = Operation(kind, key, token, begin_s, end_s, node=node, client=self.name)
            if isinstance(reply, ErrorReply):
                set_error(operation, reply)
            else:
                operation.result = decode_value(reply) if kind == "get" else bool(reply)
            operations.append(operation)
        self.get_operation_list().extend(operations)
        return operations

    def run_round(self) -> None:
        tag = self.keys.choose_tag(self.random, self.session.moving_range)
        draw = self.random.random()
        if draw < 0.05:
            key = self.keys.create_unique_key("once", tag)
            self.run_operations([("set_nx", key)])
            self.keys.write_once_keys.append(key)
        elif draw < 0.15 and self.keys.write_once_keys:
            self.run_operations([("get", self.random.choice(self.keys.write_once_keys[-2000:]))])
        elif draw < 0.16:
            self.run_ordered_pipeline(self.keys.create_unique_key("pipeline", tag))
        else:
            with self.keys.acquire_register(tag) as register:
                [operation] = self.run_operations([(self.random.choice(KINDS), register.key)])
                register.unknown_count += operation.status == "unknown"
        time.sleep(self.random.uniform(0, 2 * THINK_TIME_S))

    def run_ordered_pipeline(self, key: str) -> None:
        operations = self.run_operations([(kind, key) for kind in ("set_nx", "delete", "set_xx", "set_nx", "get")])
        if all(operation.status == "ok" for operation in operations):
            actual, expected = [each.result for each in operations], [True, True, False, True, operations[3].value]
            self.session.record.add_expectation("pipeline", f"results on {key}", actual, expected)

    def read_keys(self, keys: list[str]) -> None:
        """Reads every key until one read of it succeeds."""
        remaining = list(keys)

        def read_remaining() -> bool:
            batches = [
                remaining[index : index + READ_BATCH_SIZE] for index in range(0, len(remaining), READ_BATCH_SIZE)
            ]
            for batch in batches:
                operations = self.run_operations([("get", key) for key in batch])
                failed_keys = [operation.key for operation in operations if operation.status != "ok"]
                remaining[: len(batch)] = []
                remaining.extend(failed_keys)
                if failed_keys:
                    break
            return not remaining

        self.session.wait_until("a successful read of every key", read_remaining)

    def scan_keys(self) -> None:
        """Scans a tenth of the write-once keys. A failed page is repeated on another router."""
        pattern = f"{self.keys.prefix}:once:*{self.random.randrange(10)}"
        begin_s, cursor, found_keys = time.monotonic(), "0", []

        def try_page() -> Any:
            [(reply, _)], _, _ = self.send_commands([("SCAN", cursor, "MATCH", pattern, "COUNT", "500")])
            return None if isinstance(reply, ErrorReply) else reply

        while True:
            cursor, page = self.session.wait_until("a SCAN page", try_page)
            found_keys += page
            if cursor == "0":
                self.session.record.scans.append(Scan(begin_s, time.monotonic(), pattern, found_keys))
                return
            if self.session.finishing.is_set():
                return
