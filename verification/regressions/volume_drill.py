"""The steps of a restore of volumes under write load, and the checks of its result."""

import os
import random
import shutil
import signal
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from itertools import count
from pathlib import Path
from threading import Event

from blackbox.clients.resp import ErrorReply, RespConnection
from blackbox.record import Json
from regressions.cluster import MAX_BATCH_ROW_COUNT, Cluster
from regressions.verdicts import check_promise, poll_until, wait_until

BATCH_ROW_COUNT = 10
BATCH_INTERVAL_S = 0.1
WRITE_TIMEOUT_S = 3
READ_TIMEOUT_S = 60


@dataclass
class Write:
    key: str
    send_time_s: float
    reply_time_s: float = 0.0  # 0 unless the write was acknowledged.


class VolumeDrill:
    """Writes unique keys through every server, so that a write which a discarded history acknowledges shows as a lost one."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.random = random.Random(seed)
        self.writes: list[Write] = []
        self.expected_rows: dict[str, bool] = {}
        self.servers = {node.name: node for node in cluster.file.get_nodes("server")}
        self.snapshot_directory = cluster.scratch_directory / "snapshots"
        self.window_start_s = self.window_end_s = self.history_start_s = 0.0
        self.finished = Event()
        self.executor = ThreadPoolExecutor(16)
        self.key_numbers = count()

    @contextmanager
    def run_load(self) -> Iterator[None]:
        with self.executor:
            writers = [self.executor.submit(self.write_until_finished, name) for name in self.servers]
            try:
                yield
            finally:
                self.finished.set()
        for writer in writers:
            writer.result()

    def write_until_finished(self, name: str) -> None:
        while not self.finished.wait(BATCH_INTERVAL_S):
            with (
                suppress(OSError),
                closing(RespConnection(self.cluster.file, self.servers[name], timeout_s=WRITE_TIMEOUT_S)) as connection,
            ):
                batch = [Write(f"{name}:{next(self.key_numbers)}", time.monotonic()) for _ in range(BATCH_ROW_COUNT)]
                self.writes.extend(batch)
                connection.send_pipeline([("SET", write.key, write.key) for write in batch])
                for write in batch:
                    if connection.read_reply() == "OK":
                        write.reply_time_s = time.monotonic()

    def wait_for_writes(self, write_count: int = 200) -> None:
        start_index = len(self.writes)
        wait_until(lambda: sum(bool(write.reply_time_s) for write in self.writes[start_index:]) >= write_count, "writes")

    def shuffle_names(self, names: Iterable[str]) -> list[str]:
        shuffled = list(names)
        self.random.shuffle(shuffled)
        return shuffled

    def list_running_names(self) -> list[str]:
        return [name for name in self.cluster.list_names() if self.cluster.find_pid(name)]

    def copy_volume(self, name: str) -> None:
        """The copy of a paused process's directory stands in for an atomic snapshot."""
        pid = self.cluster.find_pid(name)
        if pid:
            os.kill(pid, signal.SIGSTOP)
            tasks = Path(f"/proc/{pid}/task")
            wait_until(lambda: all("State:\tT" in path.read_text() for path in tasks.glob("*/status")), "SIGSTOP", 0.01)
        shutil.copytree(self.cluster.get_node(name).data_directory, self.snapshot_directory / name)
        if pid:
            os.kill(pid, signal.SIGCONT)

    @contextmanager
    def open_window(self, stop_options: str = "--volume-snapshots") -> Iterator[None]:
        stop_id = f"window-{self.random.getrandbits(32)}"
        shutil.rmtree(self.snapshot_directory, ignore_errors=True)
        self.snapshot_directory.mkdir()
        shutil.copy(self.cluster.file_path, self.snapshot_directory)
        self.wait_for_writes()
        self.window_start_s = time.monotonic()
        self.cluster.require_command(f"stop --id {stop_id} --timeout 2m {stop_options}")
        yield
        self.window_end_s = time.monotonic()
        self.cluster.require_command(f"start --stop-id {stop_id} --timeout 2m")

    def copy_volumes(self, names: Iterable[str]) -> None:
        for name in self.shuffle_names(names):
            self.wait_for_writes(self.random.randrange(10, 60))
            self.copy_volume(name)

    def add_node(self, name: str, role: str, *options: object) -> None:
        self.cluster.require_command(f"node add {name} --role {role} --timeout 2m", *options)
        self.cluster.start_node(name)
        if role == "server":
            self.servers[name] = self.cluster.get_node(name)
            self.executor.submit(self.write_until_finished, name)

    def discard_later_writes(self) -> None:
        """Records what a restore must keep and drop. Writes from within the window may go either way."""
        for write in self.list_acknowledged_writes():
            if write.reply_time_s < self.window_start_s:
                self.expected_rows[write.key] = True
            elif write.send_time_s > self.window_end_s:
                self.expected_rows[write.key] = False
        self.history_start_s = time.monotonic()

    def list_acknowledged_writes(self) -> list[Write]:
        return [write for write in list(self.writes) if write.reply_time_s and write.send_time_s > self.history_start_s]

    def restore_directories(self, names: Iterable[str]) -> None:
        for name in names:
            shutil.rmtree(self.cluster.get_node(name).data_directory, ignore_errors=True)
            shutil.copytree(self.snapshot_directory / name, self.cluster.get_node(name).data_directory)

    def start_nodes(self, names: Iterable[str]) -> None:
        """Starts them in a random order, and waits for some of them before the next."""
        shuffled = self.shuffle_names(names)
        for name in shuffled:
            self.cluster.start_node(name)
            if self.random.random() < 0.25:
                wait_until(lambda: self.get_node_state(name), f"the start of {name}")
        wait_until(lambda: all(map(self.get_node_state, shuffled)), f"the start of {shuffled}")

    def get_node_state(self, name: str) -> Json:
        code, reply = self.cluster.http.send_request(self.cluster.get_node(name), "/v1/node")
        return reply if code == 200 and reply else {}

    def check_command(self, words: str, *exit_codes: int) -> Json:
        result = self.cluster.run_command(words)
        check_promise(result.exit_code in exit_codes, f"`{words}` must exit with one of {exit_codes}, but returned {result}")
        return result.reply or {}

    def check_rows(self, server_names: Iterable[str]) -> int:
        """Reads every row whose presence is determined, and returns their count."""
        expected_rows = self.expected_rows | {write.key: True for write in self.list_acknowledged_writes()}
        keys, names = list(expected_rows), list(server_names)
        for start_index in range(0, len(keys), MAX_BATCH_ROW_COUNT):
            batch, name = keys[start_index : start_index + MAX_BATCH_ROW_COUNT], self.random.choice(names)
            values: list[object] = []

            def read_batch() -> bool:
                values[:] = self.cluster.execute_pipeline([("GET", key) for key in batch], name)
                return not any(isinstance(value, ErrorReply) for value in values)

            check_promise(poll_until(read_batch, READ_TIMEOUT_S), f"{name} answers {set(map(str, values)) - set(batch)}")
            wrong_rows = [(key, value) for key, value in zip(batch, values) if value != (key if expected_rows[key] else None)]
            check_promise(not wrong_rows, f"{name} returns {len(wrong_rows)} lost or discarded rows: {wrong_rows[:5]}")
        return len(keys)
