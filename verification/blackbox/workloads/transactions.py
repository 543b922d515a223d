"""Writes pairs of keys together, reads them at one instant, and increments counters."""

import time
from dataclasses import replace
from typing import Any

from blackbox.checks.transactions import PAIR_SUFFIXES
from blackbox.clients.resp import ErrorReply
from blackbox.record import Operation
from blackbox.session import Session
from blackbox.workloads.data import THINK_TIME_S, DataClient, set_error
from blackbox.workloads.keys import KeySpace, decode_value, encode_value

CLIENT_COUNT = 3


class TransactionClient(DataClient):
    def run_call(self, kind: str, key: str, value: str | None, *commands: tuple[str, ...]) -> tuple[Operation, Any]:
        """Returns the unrecorded operation for the last of `commands`, and its reply."""
        replies, begin_s, node = self.send_commands(list(commands))
        reply, end_s = replies[-1]
        operation = Operation(kind, key, value, begin_s, end_s, node=node, client=self.name)
        if isinstance(reply, ErrorReply):
            set_error(operation, reply)
        return operation, reply

    def record_pair(self, operation: Operation, *results: str | bool | None) -> None:
        self.session.record.operations.extend(
            replace(operation, key=operation.key + suffix, result=result)
            for suffix, result in zip(PAIR_SUFFIXES, results)
        )

    def read_pair(self, pair: str) -> str | None:
        keys = [pair + suffix for suffix in PAIR_SUFFIXES]
        uses_range = self.random.random() < 0.5
        command = ("RANGE", pair + ":", pair + ";", "WITHVALUES") if uses_range else ("MGET", *keys)
        operation, reply = self.run_call("get", pair, None, command)
        if operation.status != "ok":
            self.record_pair(operation, None, None)
            return None
        rows = dict(zip(reply[::2], reply[1::2]) if uses_range else zip(keys, reply))
        first, second = (decode_value(rows.get(key)) for key in keys)
        self.record_pair(operation, first, second)
        self.session.record.transactions.append(replace(operation, kind="read_pair", value=first, result=second))
        return first

    def write_pair(self, pair: str) -> Operation:
        kind = self.random.choice(("set", "set_nx", "delete"))
        token = None if kind == "delete" else self.create_token()
        arguments = list_arguments(pair, token)
        name = {"set": "MSET", "set_nx": "MSETNX", "delete": "DEL"}[kind]
        operation, reply = self.run_call(kind, pair, token, (name, *arguments))
        self.record_pair(operation, bool(reply), bool(reply))
        return operation

    def swap_pair(self, pair: str) -> Operation | None:
        """Watches only the first key. The second is replaced only if it has the value that the first had."""
        first_key, second_key = (pair + suffix for suffix in PAIR_SUFFIXES)
        self.run_call("watch", pair, None, ("WATCH", first_key))
        # An error ends the connection, and with it the watch.
        expected = self.connection and self.read_pair(pair)
        if not expected or not self.connection:
            self.disconnect_router()
            return None
        token = self.create_token()
        writes = [
            ("SET", first_key, encode_value(token)),
            ("SET", second_key, encode_value(token), "IFEQ", encode_value(expected)),
        ]
        operation, reply = self.run_call("set", pair, token, ("MULTI",), *writes, ("EXEC",))
        self.session.record.transactions.append(replace(operation, kind="swap", value=expected, result=bool(reply)))
        if reply is not None:
            self.record_pair(operation, True, True)
        return operation

    def use_counter(self, tag: str) -> None:
        # The key lacks the prefix of the run, because its values are no tokens.
        key = f"{self.session.prefix}-counter:{{{tag}}}"
        kind, name = self.random.choice((("increment", "INCR"), ("increment", "INCR"), ("count", "GET")))
        operation, reply = self.run_call(kind, key, None, (name, key))
        operation.result = str(reply or 0) if operation.status == "ok" else None
        self.session.record.transactions.append(operation)

    def run_round(self) -> None:
        tag = self.keys.choose_tag(self.random, self.session.moving_range)
        self.use_counter(tag)
        with self.keys.acquire_register(tag) as register:
            write = self.random.choice((self.write_pair, self.swap_pair))(register.key)
            register.unknown_count += bool(write and write.status == "unknown")
            self.read_pair(register.key)
        time.sleep(self.random.uniform(0, 4 * THINK_TIME_S))


def list_arguments(pair: str, token: str | None) -> list[str]:
    values = [encode_value(token)] if token else []
    return [argument for suffix in PAIR_SUFFIXES for argument in (pair + suffix, *values)]


def create_transaction_clients(session: Session) -> list[DataClient]:
    keys = KeySpace(f"{session.prefix}:pair")
    return [TransactionClient(session, keys, f"transaction-{index}") for index in range(CLIENT_COUNT)]
