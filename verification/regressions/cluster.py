"""The cluster of one case, driven through the command line, HTTP and RESP. Its processes end with the PID namespace."""

import base64
import os
import signal
import subprocess
import time
import uuid
from collections.abc import Sequence
from contextlib import closing, suppress
from functools import cached_property
from pathlib import Path
from typing import Any

from blackbox.clients.cli import Cli, CliResult
from blackbox.clients.cluster_file import ClusterFile, Node
from blackbox.clients.http_api import HttpApi
from blackbox.clients.resp import ErrorReply, RespConnection
from blackbox.record import Json
from regressions.verdicts import require_setup, wait_until

MAX_BATCH_BYTES = 1 << 20
MAX_BATCH_ROW_COUNT = 500


def create_value(byte_count: int) -> str:
    """Returns random text, which the store cannot compress."""
    return base64.b64encode(os.urandom(byte_count)).decode()[:byte_count]


class Cluster:
    def __init__(self, launcher: Path, scratch_directory: Path) -> None:
        self.cli = Cli(launcher)
        self.scratch_directory = scratch_directory
        self.directory = scratch_directory.resolve() / "cluster"
        self.file_path = self.directory / "cluster.yaml"
        os.environ["SHARDFENCE_CLUSTER"] = str(self.file_path)

    @cached_property
    def file(self) -> ClusterFile:
        return ClusterFile(self.file_path)

    @cached_property
    def http(self) -> HttpApi:
        return HttpApi(self.file)

    def get_node(self, name: str) -> Node:
        return next(node for node in self.file.nodes if node.name == name)

    def list_names(self, role: str | None = None) -> list[str]:
        return [node.name for node in self.file.nodes if role in (None, node.role)]

    def run_command(self, words: str, *arguments: object) -> CliResult:
        """Splits `words` at spaces, and appends `arguments` as they are."""
        return self.cli.run_command(*words.split(), *arguments)

    def require_command(self, words: str, *arguments: object) -> CliResult:
        return self.cli.require_success(*words.split(), *arguments)

    def start_cluster(self, options: str) -> None:
        self.require_command(f"local up {options} --dir", self.directory)
        self.wait_until_healthy()

    def start_node(self, name: str, *options: str, wrapper: Sequence[object] = ()) -> subprocess.Popen[bytes]:
        """Does not wait for the node. `wrapper` is a command that executes its remaining arguments."""
        self.file.reload_nodes()
        command = [*wrapper, self.cli.launcher, self.get_node(name).role, "--node", name, "--cluster", self.file_path]
        (self.directory / "logs").mkdir(exist_ok=True)
        with (self.directory / "logs" / f"{name}.log").open("ab") as log:
            return subprocess.Popen([*map(str, command), *options], stdout=log, stderr=log)

    def find_pid(self, name: str) -> int | None:
        """Matches the cluster file too, because other clusters on this machine have the same node names."""
        for path in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if f"\0--node\0{name}\0--cluster\0{self.file_path}\0".encode() in (path / "cmdline").read_bytes():
                    return int(path.name)
        return None

    def signal_node(self, name: str, signal_number: signal.Signals) -> int:
        """Returns the node's pid."""
        pid = self.find_pid(name)
        if pid is None:
            raise RuntimeError(f"{name} is not running")
        os.kill(pid, signal_number)
        return pid

    def end_nodes(self, signal_number: signal.Signals, *names: str) -> None:
        """Signals all nodes, and then waits until their ports and locks are free."""
        pids = [self.signal_node(name, signal_number) for name in names]

        def has_exited(pid: int) -> bool:
            with suppress(ChildProcessError):
                os.waitpid(pid, os.WNOHANG)
            return not os.path.exists(f"/proc/{pid}")

        wait_until(lambda: all(map(has_exited, pids)), f"the exit of {names}")

    def send_request(self, path: str, body: Json | None = None) -> Json:
        """Retries across the coordinators until one gives a definite reply."""
        replies: list[Json] = []

        def try_coordinators() -> bool:
            for node in reversed(self.file.get_nodes("coordinator")):
                code, reply = self.http.send_request(node, path, body)
                if reply is not None and code != 503:
                    replies.append(reply)
                    return True
            return False

        wait_until(try_coordinators, f"a definite reply to {path}")
        return replies[0]

    def post_command(self, path: str, **fields: object) -> None:
        reply = self.send_request(path, {"id": str(uuid.uuid4()), **fields})
        require_setup(reply["outcome"]["status"] == "ok", f"POST {path} with {fields} returned {reply}")

    def get_shards(self) -> list[Json]:
        return list(self.send_request("/v1/shards")["shards"])

    def get_node_status(self, name: str) -> Json:
        """Returns an empty object if `name` is no member."""
        return next((node for node in self.send_request("/v1/shards")["nodes"] if node["name"] == name), {})

    def is_job_running(self, job: str) -> bool:
        return bool(self.send_request(f"/v1/jobs/{job}")["state"] == "running")

    def wait_until_healthy(self) -> None:
        """Unlike `health`, this accepts a shard that was created with one replica."""

        def is_healthy() -> bool:
            reply = self.send_request("/v1/shards")
            return all(node["alive"] for node in reply["nodes"]) and all(
                shard["available"] and shard["spare_replica_count"] == len(shard["replicas"]) // 2
                for shard in reply["shards"]
            )

        wait_until(is_healthy, "a healthy cluster")

    def wait_for_commit_witnesses(self) -> None:
        wait_until(lambda: all(shard["commit_witnesses"] for shard in self.get_shards()), "the commit witnesses")

    def wait_until_listening(self, *names: str) -> None:
        """Asks the servers `names` themselves, because the coordinator's view may predate their restart."""
        wait_until(
            lambda: all(self.execute_pipeline([("PING",)], name) == ["PONG"] for name in names), f"PONG from {names}"
        )

    def connect_resp(self, name: str = "server-1") -> RespConnection:
        return RespConnection(self.file, self.get_node(name), timeout_s=60)

    def execute_pipeline(self, commands: list[tuple[str, ...]], name: str = "server-1") -> list[Any]:
        """Returns a failure of the connection as an error reply to each command."""
        try:
            with closing(self.connect_resp(name)) as connection:
                connection.send_pipeline(commands)
                return [connection.read_reply() for _ in commands]
        except OSError as error:
            return [ErrorReply(repr(error))] * len(commands)

    def can_read_row(self, name: str = "server-1") -> bool:
        """Returns whether server `name` returns the first row of `write_rows`."""
        return isinstance(self.execute_pipeline([("GET", "row:0")], name)[0], str)

    def write_rows(self, row_count: int, value_bytes: int, key_prefix: str = "row:") -> None:
        batch_size = max(1, min(MAX_BATCH_ROW_COUNT, MAX_BATCH_BYTES // (len(key_prefix) + value_bytes)))
        pending: list[tuple[str, ...]] = []

        def write_pending_rows() -> bool:
            pending[:] = [command for command, reply in zip(pending, self.execute_pipeline(pending)) if reply != "OK"]
            return not pending

        for start in range(0, row_count, batch_size):
            indexes = range(start, min(row_count, start + batch_size))
            pending.extend(("SET", f"{key_prefix}{index}", create_value(value_bytes)) for index in indexes)
            wait_until(write_pending_rows, f"the writes of rows {indexes}")

    def close_daily_window(self) -> None:
        """Keeps the balancer from moving chunks, without a hold."""
        window = time.strftime("%H:00-%H:01", time.gmtime(time.time() + 12 * 3600))
        self.post_command("/v1/settings", schedule={"windows": [window], "time_zone": "UTC"})
