"""Pipelines with many commands on one key, which must take effect in order."""

import time
from concurrent.futures import ThreadPoolExecutor

from blackbox.clients.resp import RespConnection
from blackbox.record import Operation
from blackbox.session import Session
from blackbox.workloads.data import DataClient
from blackbox.workloads.keys import KeySpace

HOT_KEY_COUNT = 2
OPERATIONS_PER_S = 800
MAX_DEPTH = 120
ROUTER_WINDOW_SIZE = 1024
SET_SHARES = (0.6, 0.9, 0.97, 1.0)
STREAM_LENGTH = 1000
STREAM_INTERVAL_S = 0.005
STREAM_KEY_COUNT = 6


class OrderedClient(DataClient):
    """Records its operations for the check `order`."""

    def get_operation_list(self) -> list[Operation]:
        return self.session.record.ordered_operations


class StreamWriter(OrderedClient):
    """Sends SETs at intervals without reading replies, so that a first attempt can overtake an earlier SET's retry.

    A key is abandoned after a few SETs, so a wrong last value stays until the final read.
    """

    def write_commands(self, connection: RespConnection, commands: list[tuple[str, ...]]) -> None:
        for command in commands:
            connection.send_pipeline([command])
            time.sleep(STREAM_INTERVAL_S)

    def run_round(self) -> None:
        live_keys: list[str] = []
        requests = []
        for _ in range(STREAM_LENGTH):
            while len(live_keys) < STREAM_KEY_COUNT:
                live_keys.append(self.keys.create_unique_key("stream", self.random.choice(self.keys.tags)))
            key = self.random.choice(live_keys)
            requests.append(("set", key))
            if self.random.random() < 0.25:
                live_keys.remove(key)
        self.run_operations(requests)


class PipelineWorkload:
    """Sends deep pipelines on a few hot keys from one or two connections, while another connection reads the keys."""

    def __init__(self, session: Session, keys: KeySpace) -> None:
        self.session = session
        self.keys = keys
        self.random = session.create_random("pipelines")
        self.writers = [OrderedClient(session, keys, f"pipeline-writer-{index}") for index in range(2)]
        self.reader = OrderedClient(session, keys, "pipeline-reader")

    def create_pipeline(self, hot_keys: list[str], depth: int, set_share: float) -> list[tuple[str, str]]:
        weights = [set_share, (1 - set_share) * 0.7, (1 - set_share) * 0.3]
        kinds = self.random.choices(["set", "get", "delete"], weights, k=depth)
        return [(kind, self.random.choice(hot_keys)) for kind in kinds] + [("get", key) for key in hot_keys]

    def run_round(self) -> None:
        begin_s, generator = time.monotonic(), self.random
        tags = [self.keys.choose_tag(generator, self.session.moving_range) for _ in range(HOT_KEY_COUNT)]
        hot_keys = [self.keys.create_unique_key("hot", tag) for tag in tags]
        if generator.random() < 0.02:
            shapes = [(ROUTER_WINDOW_SIZE + MAX_DEPTH, 0.99)]
        else:
            shapes = [(generator.randint(2, MAX_DEPTH), generator.choice(SET_SHARES)) for _ in self.writers]
            del shapes[generator.randint(1, 2) :]  # A second writer can hide a reordering by overwriting it.
        pipelines = [self.create_pipeline(hot_keys, *shape) for shape in shapes]
        reads = [("get", key) for key in hot_keys]
        with ThreadPoolExecutor(len(pipelines)) as pool:
            futures = [pool.submit(writer.run_operations, each) for writer, each in zip(self.writers, pipelines)]
            while not all(future.done() for future in futures):
                self.reader.run_operations(reads)
                time.sleep(min(0.1, (time.monotonic() - begin_s) / 20))
        for future in futures:
            future.result()
        self.reader.run_operations(reads)
        if generator.random() < 0.05:
            generator.choice(self.writers).disconnect_router()  # Varies whether the writers share a router.
        time.sleep(max(0.0, begin_s + sum(map(len, pipelines)) / OPERATIONS_PER_S - time.monotonic()))
