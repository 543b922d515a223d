"""Clients that behave as stock Redis clients do: they time out, reconnect to any router and resend."""

import time

from blackbox.checks.data import RESEND_KEY_KIND
from blackbox.clients.resp import RespConnection
from blackbox.record import Operation
from blackbox.session import Session
from blackbox.workloads.data import THINK_TIME_S, DataClient
from blackbox.workloads.keys import KeySpace

# The defaults of Jedis and go-redis, and two that expire while the router still retries.
TIMEOUTS_S = (2.0, 5.0, 0.2, 0.5)
ROUNDS_PER_KEY = 20


class ResendingClient(DataClient):
    """The only writer of its key. It repeats each command until one attempt succeeds."""

    def __init__(self, session: Session, keys: KeySpace, name: str, timeout_s: float) -> None:
        super().__init__(session, keys, name)
        self.timeout_s = timeout_s
        self.key = ""
        self.round_count = 0

    def get_operation_list(self) -> list[Operation]:
        return self.session.record.ordered_operations

    def try_connect(self) -> RespConnection | None:
        node = self.random.choice(self.session.cluster.get_nodes("server"))
        try:
            return RespConnection(self.session.cluster, node, timeout_s=self.timeout_s)
        except OSError:
            return None

    def run_until_ok(self, kind: str) -> None:
        self.session.wait_until(
            f"a successful {kind} of {self.key}", lambda: self.run_operations([(kind, self.key)])[0].status == "ok"
        )

    def run_round(self) -> None:
        if self.round_count % ROUNDS_PER_KEY == 0:
            tag = self.keys.choose_tag(self.random, self.session.moving_range)
            self.key = self.keys.create_unique_key(RESEND_KEY_KIND, tag)
        self.round_count += 1
        for kind in ("delete", "set", "get", "set", "get"):
            self.run_until_ok(kind)
            time.sleep(self.random.uniform(0, 4 * THINK_TIME_S))


def create_resending_clients(session: Session, keys: KeySpace) -> list[DataClient]:
    return [
        ResendingClient(session, keys, f"resend-{index}", timeout_s) for index, timeout_s in enumerate(TIMEOUTS_S * 2)
    ]
