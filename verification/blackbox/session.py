"""The state that the workloads of one run share, and their recorded access to the control plane."""

import itertools
import random
import secrets
import time
from collections.abc import Callable
from pathlib import Path
from threading import Event
from typing import TypeVar

from blackbox.clients.cli import Cli
from blackbox.clients.cluster_file import ClusterFile, Node
from blackbox.clients.http_api import HttpApi
from blackbox.job_clock import JobClock
from blackbox.record import Attempt, Json, Query, Record

T = TypeVar("T")
POLL_INTERVAL_S = 0.05
LIVENESS_TIMEOUT_S = 180.0  # Detects a hang. It is far above any documented delay.


class LivenessError(Exception):
    """A condition did not hold within LIVENESS_TIMEOUT_S after the last fault."""


class Session:
    def __init__(self, cli: Cli, cluster: ClusterFile, seed: int, directory: Path) -> None:
        self.cli = cli
        self.cluster = cluster
        self.api = HttpApi(cluster)
        self.seed = seed
        self.directory = directory
        self.record = Record()
        self.prefix = f"bb{secrets.token_hex(3)}"  # Separates the keys and ids of runs on one cluster.
        self.finishing = Event()
        self.faults_end_s = time.monotonic()  # Faults may be present until then.
        self.job_clock = JobClock()
        self.moving_range = (0, 2**64)
        self.sequence = itertools.count()
        self.node_random = self.create_random("nodes")

    def create_random(self, name: str) -> random.Random:
        return random.Random(f"{self.seed}/{name}")

    def create_id(self, kind: str) -> str:
        return f"{self.prefix}-{kind}-{next(self.sequence)}"

    def wait_until(self, description: str, get_result: Callable[[], T | None], clock: JobClock | None = None) -> T:
        """All time counts toward LIVENESS_TIMEOUT_S, except what `clock` excludes."""
        begin_s = time.monotonic()
        while not (result := get_result()):
            since_s = max(begin_s, self.faults_end_s)
            elapsed_s = clock.get_elapsed_s(since_s) if clock else time.monotonic() - since_s
            if elapsed_s > LIVENESS_TIMEOUT_S:
                raise LivenessError(f"timed out waiting for {description}")
            time.sleep(POLL_INTERVAL_S)
        return result

    def choose_node(self) -> Node:
        use_coordinator = self.node_random.random() < 0.7
        return self.node_random.choice(self.cluster.get_nodes("coordinator") if use_coordinator else self.cluster.nodes)

    def try_query(self, path: str, kind: str | None = None) -> Json | None:
        """Asks one node, and records a successful reply if `kind` is given."""
        begin_s = time.monotonic()
        code, reply = self.api.send_request(self.choose_node(), path)
        if code != 200 or reply is None:
            return None
        if kind:
            self.record.queries.append(Query(kind, begin_s, time.monotonic(), reply))
        return reply

    def run_query(self, path: str, kind: str | None = None) -> Json:
        return self.wait_until(f"GET {path}", lambda: self.try_query(path, kind))

    def read_pages(self, path: str, kind: str, cursor_name: str = "cursor") -> list[Json]:
        pages = [self.run_query(path, kind)]
        while pages[-1]["next"] is not None:
            pages.append(self.run_query(f"{path}&{cursor_name}={pages[-1]['next']}", kind))
        return pages

    def send_command(
        self, kind: str, command_id: str, arguments: Json, timeout_ms: int | None = 5000, node: Node | None = None
    ) -> Attempt:
        """Makes one attempt. The argument `path`, if present, replaces /v1/KIND as the request path."""
        node = node or self.choose_node()
        body = {"id": command_id, **arguments, **({"timeout_ms": timeout_ms} if timeout_ms else {})}
        path = body.pop("path", f"/v1/{kind}")
        begin_s = time.monotonic()
        code, reply = self.api.send_request(node, path, body, (timeout_ms or 33_000) / 1000 + 2)
        attempt = Attempt(kind, command_id, arguments, begin_s, time.monotonic(), reply, code, node.name)
        self.record.attempts.append(attempt)
        return attempt

    def send_cli_command(self, kind: str, command_id: str, arguments: Json, *words: str) -> Attempt:
        """Makes one attempt through the CLI, where `words` must express `arguments`."""
        begin_s = time.monotonic()
        result = self.cli.run_command(kind, *words, "--id", command_id, "--cluster", self.cluster.path)
        attempt = Attempt(kind, command_id, arguments, begin_s, time.monotonic(), result.reply, result.exit_code, "cli")
        attempt.must_answer = True
        self.record.attempts.append(attempt)
        return attempt

    def decide_command(self, kind: str, command_id: str, arguments: Json, node: Node | None = None) -> Attempt:
        """Retries one id until its outcome is definite."""

        def try_command() -> Attempt | None:
            attempt = self.send_command(kind, command_id, arguments, node=node)
            return None if attempt.status == "retryable" else attempt

        return self.wait_until(f"a definite outcome of {command_id}", try_command)
