"""Fills chunks with several MiB of incompressible rows, so that copies and snapshots travel as table files.

Most rows are written once or twice, so a row that a transfer loses or damages stays wrong until it is read.
"""

import time
from collections import Counter

from blackbox.checks.linearizability import READ_KINDS
from blackbox.session import Session
from blackbox.workloads.data import DataClient
from blackbox.workloads.keys import MAX_UNKNOWN_WRITES, TAG_COUNT, KeySpace

DENSE_KEY_KIND = "dense"
WRITER_COUNT = 4
BATCH_SIZE = 40
HOT_KEY_COUNT = 30
BYTES_PER_S = 4 << 20
KINDS = ["set"] * 3 + ["set_nx", "set_xx", "delete", "get"] * 2 + ["exists"]
# Maximum padding in bytes, and its weight.
PADDING_WEIGHTS = {256: 600, 16 << 10: 350, 256 << 10: 49, (1 << 20) - 64: 1}
MEAN_ROW_BYTES = sum(size * weight for size, weight in PADDING_WEIGHTS.items()) // 2 // sum(PADDING_WEIGHTS.values())
# Their chunks exceed one table file once the rows exceed 200 MiB.
LARGE_TAG_COUNT = 2
LARGE_TAG_SHARE = 0.16


class DenseWriter(DataClient):
    """The only writer of its keys. A pipeline names each key once, which bounds the linearizability search."""

    def __init__(self, session: Session, keys: KeySpace, name: str, key_count: int) -> None:
        super().__init__(session, keys, name)
        self.large_tags = session.create_random("large tags").sample(keys.tags, LARGE_TAG_COUNT)
        self.own_keys = [self.create_key() for _ in range(key_count)]
        self.unknown_counts: Counter[str] = Counter()
        self.batch_bytes = 0

    def create_key(self) -> str:
        is_large = self.random.random() < LARGE_TAG_SHARE
        tag = self.random.choice(self.large_tags) if is_large else self.keys.tags[self.random.randrange(TAG_COUNT)]
        return self.keys.create_unique_key(DENSE_KEY_KIND, tag)

    def create_token(self) -> str:
        [max_bytes] = self.random.choices(list(PADDING_WEIGHTS), list(PADDING_WEIGHTS.values()))
        padding_bytes = self.random.randrange(max_bytes)
        self.batch_bytes += padding_bytes
        return f"{super().create_token()}*{padding_bytes}"

    def load_rows(self) -> None:
        for index in range(0, len(self.own_keys), BATCH_SIZE):
            self.run_operations([("set_nx", key) for key in self.own_keys[index : index + BATCH_SIZE]])

    def run_round(self) -> None:
        begin_s, self.batch_bytes = time.monotonic(), 0
        hot_indexes = self.random.sample(range(HOT_KEY_COUNT), BATCH_SIZE // 2)
        indexes = hot_indexes + self.random.sample(range(HOT_KEY_COUNT, len(self.own_keys)), BATCH_SIZE // 2)
        operations = self.run_operations([(self.random.choice(KINDS), self.own_keys[index]) for index in indexes])
        for index, operation in zip(indexes, operations):
            if operation.status == "unknown" and operation.kind not in READ_KINDS:
                self.unknown_counts[operation.key] += 1
                if self.unknown_counts[operation.key] >= MAX_UNKNOWN_WRITES:
                    self.own_keys[index] = self.create_key()
        time.sleep(max(0.0, begin_s + self.batch_bytes * WRITER_COUNT / BYTES_PER_S - time.monotonic()))


def create_dense_writers(session: Session, keys: KeySpace, row_bytes: int) -> list[DenseWriter]:
    key_count = row_bytes // MEAN_ROW_BYTES // WRITER_COUNT
    return [DenseWriter(session, keys, f"dense-{index}", key_count) for index in range(WRITER_COUNT)]
