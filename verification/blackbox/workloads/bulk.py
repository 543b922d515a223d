"""Overwrites about 100 MiB of rows continuously, so that checkpoints, log segment reuse and long copies meet the faults."""

import time

from blackbox.session import Session
from blackbox.workloads.keys import TAG_COUNT, KeySpace
from blackbox.workloads.pipelines import OrderedClient

WRITER_COUNT = 4
KEYS_PER_WRITER = 2500
BATCH_SIZE = 100
KINDS = ["set"] * 7 + ["get"] * 2 + ["delete"]
# Maximum padding in bytes, and its weight. The last exceeds a batch of a restore and a page of a snapshot.
PADDING_WEIGHTS = {256: 60, 8 << 10: 25, 128 << 10: 14, (1 << 20) - 64: 1}


class BulkWriter(OrderedClient):
    def __init__(self, session: Session, keys: KeySpace, name: str, bytes_per_s: float) -> None:
        super().__init__(session, keys, name)
        self.bytes_per_s = bytes_per_s
        self.batch_bytes = 0
        self.own_keys = [keys.create_unique_key("bulk", keys.tags[i % TAG_COUNT]) for i in range(KEYS_PER_WRITER)]

    def create_token(self) -> str:
        [max_bytes] = self.random.choices(list(PADDING_WEIGHTS), list(PADDING_WEIGHTS.values()))
        padding_bytes = self.random.randrange(max_bytes)
        self.batch_bytes += padding_bytes
        return f"{super().create_token()}+{padding_bytes}"

    def run_round(self) -> None:
        """Draws with replacement, so that a row is often read or overwritten directly after its write."""
        begin_s, self.batch_bytes = time.monotonic(), 0
        batch_keys = self.random.choices(self.random.sample(self.own_keys, BATCH_SIZE), k=BATCH_SIZE)
        self.run_operations([(self.random.choice(KINDS), key) for key in batch_keys])
        time.sleep(max(0.0, begin_s + self.batch_bytes / self.bytes_per_s - time.monotonic()))


def create_bulk_writers(session: Session, keys: KeySpace, rate_mib_s: float) -> list[BulkWriter]:
    bytes_per_s = rate_mib_s * 2**20 / WRITER_COUNT
    return [BulkWriter(session, keys, f"bulk-{index}", bytes_per_s) for index in range(WRITER_COUNT)]
