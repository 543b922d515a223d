"""A write load that knows which versions each row may have, and checks every reply against them."""

import itertools
import threading
from collections import Counter
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from blackbox.clients.resp import ErrorReply
from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until

INSERTS_PER_BATCH = 5
READ_TIMEOUT_S = 60


class WriteLoad:
    """Each write of a key has a higher version, so a row must lie between its last acknowledged and its last sent one."""

    def __init__(self, cluster: Cluster, updates_per_batch: int = 20, batch_interval_s: float = 0.05) -> None:
        self.cluster = cluster
        self.updates_per_batch = updates_per_batch
        self.batch_interval_s = batch_interval_s
        self.acknowledged_versions: dict[str, int] = {}
        self.sent_versions: dict[str, int] = {}
        self.acknowledged_write_count = 0

    @contextmanager
    def run_in_background(self) -> Iterator[None]:
        finished = threading.Event()
        with ThreadPoolExecutor() as executor:
            writer = executor.submit(self.write_batches, finished)
            try:
                yield
            finally:
                finished.set()
            writer.result()

    def write_batches(self, finished: threading.Event) -> None:
        for server in itertools.cycle(self.cluster.list_names("server")):
            if finished.wait(self.batch_interval_s):
                return
            version = max(self.sent_versions.values(), default=0) + 1
            key_count = len(self.sent_versions) + INSERTS_PER_BATCH
            offsets = range(self.updates_per_batch)
            updated = [(version * self.updates_per_batch + offset) % key_count for offset in offsets]
            keys = [f"key:{index}" for index in sorted({*updated, *range(len(self.sent_versions), key_count)})]
            self.sent_versions.update(dict.fromkeys(keys, version))
            replies = self.cluster.execute_pipeline([("SET", key, str(version), "GET") for key in keys], server)
            previous = {key: reply for key, reply in zip(keys, replies) if not isinstance(reply, ErrorReply)}
            self.check_rows(previous, {key: self.acknowledged_versions.get(key, 0) for key in previous}, server)
            self.acknowledged_versions.update(dict.fromkeys(previous, version))
            self.acknowledged_write_count += len(previous)

    def check_server(self, server: str) -> None:
        """Reads every acknowledged row through the router of `server`."""
        minimum_versions = dict(self.acknowledged_versions)
        rows: dict[str, str | None] = {}
        errors: Counter[str] = Counter()

        def read_missing_rows() -> bool:
            keys = [key for key in minimum_versions if key not in rows]
            for start in range(0, len(keys), 500):
                batch = keys[start : start + 500]
                replies = self.cluster.execute_pipeline([("GET", key) for key in batch], server)
                rows.update({key: reply for key, reply in zip(batch, replies) if not isinstance(reply, ErrorReply)})
                errors.update(str(reply) for reply in replies if isinstance(reply, ErrorReply))
                if batch[-1] not in rows:
                    break
            return len(rows) == len(minimum_versions)

        is_complete = poll_until(read_missing_rows, READ_TIMEOUT_S)
        check_promise(is_complete, f"{server} has not returned {len(minimum_versions) - len(rows)} rows: {errors}")
        self.check_rows(rows, minimum_versions, server)

    def check_rows(self, rows: Mapping[str, str | None], minimum_versions: Mapping[str, int], source: str) -> None:
        wrong_rows = [
            f"{key}={rows.get(key)}, expected {minimum} to {self.sent_versions[key]}"
            for key, minimum in minimum_versions.items()
            if not minimum <= int(rows.get(key) or 0) <= self.sent_versions[key]
        ]
        check_promise(not wrong_rows, f"{source} has {len(wrong_rows)} wrong rows: {wrong_rows[:5]}")
