"""Transfers, increments, swaps and paged reads on a few tags, checked against the replies that their clients got."""

import itertools
import random
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from typing import Any

from blackbox.clients.resp import ErrorReply
from regressions.cluster import Cluster, create_value
from regressions.verdicts import check_promise, wait_until

TAGS = ("{a}", "{b}", "{c}")
ACCOUNT_COUNT = 4
STABLE_ROW_COUNT = 2_500
STABLE_VALUE_BYTES = 600
STEP_INTERVAL_S = 0.02
# The larger value exceeds a new connection's reply reservation, so its swap is refused once and repeated.
SWAP_VALUE_BYTES = (10, 40_000)
NOT_APPLIED_PREFIXES = ("UNAVAILABLE", "OVERLOADED", "EXECABORT")

Step = Callable[[random.Random, str, str], None]


def is_refusal(reply: object) -> bool:
    return isinstance(reply, ErrorReply) and reply.message.startswith(NOT_APPLIED_PREFIXES)


def list_stable_keys(tag: str) -> list[str]:
    return sorted(f"{tag}row:{index}" for index in range(STABLE_ROW_COUNT))


def list_accounts(tag: str) -> list[str]:
    return [f"{tag}account:{index}" for index in range(ACCOUNT_COUNT)]


class TagLoad:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.servers = cluster.list_names("server")
        self.ids = itertools.count()
        # Lists, because several threads append to them.
        self.completed_steps: list[str] = []
        self.committed_transfers: list[str] = []
        self.refused_transfers: list[str] = []
        self.increment_replies: dict[str, list[Any]] = {tag: [] for tag in TAGS}
        self.swapped_ids: list[str] = []
        self.refused_swap_ids: list[str] = []

    def write_stable_rows(self) -> None:
        for tag in TAGS:
            self.cluster.write_rows(STABLE_ROW_COUNT, STABLE_VALUE_BYTES, f"{tag}row:")

    @contextmanager
    def run_in_background(self) -> Iterator[None]:
        finished = threading.Event()
        steps: list[Step] = [self.run_transfer, self.run_increments, self.run_swaps] * 2
        steps += [self.read_balances, self.change_transient_rows, self.read_pages]
        with ThreadPoolExecutor(len(steps)) as executor:
            workers = [executor.submit(self.repeat_step, step, seed, finished) for seed, step in enumerate(steps)]
            try:
                yield
            finally:
                finished.set()
                for worker in workers:
                    worker.result()

    def repeat_step(self, step: Step, seed: int, finished: threading.Event) -> None:
        generator = random.Random(seed)
        while not finished.wait(STEP_INTERVAL_S):
            step(generator, generator.choice(TAGS), generator.choice(self.servers))

    def wait_for_transfers(self, transfer_count: int) -> None:
        expected_count = len(self.committed_transfers) + transfer_count
        wait_until(lambda: len(self.committed_transfers) >= expected_count, f"{transfer_count} more transfers")

    def run_transfer(self, generator: random.Random, tag: str, server: str) -> None:
        """The watched key is private, so no conflict keeps a repeated attempt from moving the amount twice."""
        source, target = generator.sample(list_accounts(tag), 2)
        amount = str(generator.randint(1, 1_000))
        record = f"{tag}transfer:{next(self.ids)}"
        commands: list[tuple[str, ...]] = [("MULTI",), ("DECRBY", source, amount), ("INCRBY", target, amount)]
        commands += [("SET", record, f"{source} {target} {amount}"), ("EXEC",)]
        with suppress(OSError), closing(self.cluster.connect_resp(server)) as connection:
            if connection.execute_command("WATCH", record) == "OK":
                connection.send_pipeline(commands)
                reply = [connection.read_reply() for _ in commands][-1]
                if isinstance(reply, list):
                    self.committed_transfers.append(record)
                elif reply is None or is_refusal(reply):
                    self.refused_transfers.append(record)

    def run_increments(self, generator: random.Random, tag: str, server: str) -> None:
        commands: list[tuple[str, ...]] = [("INCR", f"{tag}counter")] * generator.randint(1, 20)
        replies: list[Any] = []
        # An increment that was never sent must not count as unknown, because each unknown one can hide a repeated one.
        with suppress(OSError), closing(self.cluster.connect_resp(server)) as connection:
            replies = [ErrorReply("UNKNOWN the connection closed")] * len(commands)
            connection.send_pipeline(commands)
            for index in range(len(commands)):
                replies[index] = connection.read_reply()
        self.increment_replies[tag].extend(replies)
        sums = [reply for reply in replies if isinstance(reply, int)]
        check_promise(sums == sorted(sums), f"a pipeline of increments returned {sums}")

    def run_swaps(self, generator: random.Random, tag: str, server: str) -> None:
        ids = [str(next(self.ids)) for _ in range(generator.randint(1, 3))]
        values = [f"{swap_id} {create_value(generator.choice(SWAP_VALUE_BYTES))}" for swap_id in ids]
        replies = self.cluster.execute_pipeline([("SET", f"{tag}swap", value, "GET") for value in values], server)
        for swap_id, reply in zip(ids, replies):
            if isinstance(reply, str):
                self.swapped_ids.append(reply.split()[0])
                check_promise(reply.split()[0] != swap_id, f"swap {swap_id} returned its own value")
            elif is_refusal(reply):
                self.refused_swap_ids.append(swap_id)

    def read_balances(self, _generator: random.Random, tag: str, server: str) -> None:
        commands = [("MGET", *list_accounts(tag)), ("RANGE", f"{tag}account:", f"{tag}account;", "WITHVALUES", "REV")]
        for command, reply in zip(commands, self.cluster.execute_pipeline(commands, server)):
            if isinstance(reply, list):
                balances = reply if command[0] == "MGET" else reply[1::2]
                check_promise(sum(int(each or 0) for each in balances) == 0, f"{command} returned {reply}")
                self.completed_steps.append("reads of all balances")

    def change_transient_rows(self, generator: random.Random, tag: str, server: str) -> None:
        """Inserts and deletes rows between the stable ones."""
        keys = [f"{tag}row:{generator.randrange(0, STABLE_ROW_COUNT, 10)}+" for _ in range(20)]
        pairs = [argument for key in keys[:10] for argument in (key, "transient")]
        self.cluster.execute_pipeline([("MSET", *pairs), ("DEL", *keys[10:])], server)

    def read_pages(self, generator: random.Random, tag: str, _server: str) -> None:
        """Sends each page to a random server. A page of more than about 400 rows joins several reads of the shard."""
        reverse = generator.random() < 0.5
        limit = generator.choice((97, 1_000, 2 * STABLE_ROW_COUNT))
        command = ("RANGE", f"{tag}row:", f"{tag}row;", "LIMIT", str(limit), *(["REV"] if reverse else []))
        keys: list[str] = []
        while True:
            page = self.retry_read((*command, *(["AFTER", keys[-1]] if keys else [])), generator)
            keys += page
            if len(page) < limit:
                break
        check_promise(keys == sorted(set(keys), reverse=reverse), f"{command} repeats or reorders keys")
        missing_keys = set(list_stable_keys(tag)).difference(keys)
        check_promise(not missing_keys, f"{command} skips {len(missing_keys)} keys: {sorted(missing_keys)[:5]}")
        self.completed_steps.append("paged reads")

    def retry_read(self, command: tuple[str, ...], generator: random.Random) -> list[Any]:
        replies: list[Any] = []

        def try_server() -> bool:
            replies[:] = self.cluster.execute_pipeline([command], generator.choice(self.servers))
            return isinstance(replies[0], list)

        wait_until(try_server, f"a reply to {command}")
        return list(replies[0])

    def check_rows(self) -> None:
        """The load must have ended."""
        generator = random.Random(0)
        records: set[str] = set()
        for tag in TAGS:
            elements = self.retry_read(("RANGE", f"{tag}transfer:", f"{tag}transfer;", "WITHVALUES"), generator)
            records.update(elements[::2])
            expected_balances = dict.fromkeys(list_accounts(tag), 0)
            for source, target, amount in map(str.split, elements[1::2]):
                expected_balances[source] -= int(amount)
                expected_balances[target] += int(amount)
            counter, *values = self.retry_read(("MGET", f"{tag}counter", *expected_balances), generator)
            balances = {account: int(value or 0) for account, value in zip(expected_balances, values)}
            check_promise(balances == expected_balances, f"the balances are {balances}, not {expected_balances}")
            self.check_counter(tag, int(counter or 0))
        lost_records = set(self.committed_transfers) - records
        check_promise(not lost_records, f"the committed transfers {lost_records} are lost")
        applied_records = records.intersection(self.refused_transfers)
        check_promise(not applied_records, f"the refused transfers {applied_records} were applied")
        repeated_ids = [swap_id for swap_id, count in Counter(self.swapped_ids).items() if count > 1]
        check_promise(not repeated_ids, f"several swaps returned each of the values {repeated_ids}")
        applied_ids = set(self.swapped_ids).intersection(self.refused_swap_ids)
        check_promise(not applied_ids, f"the refused swaps {applied_ids} were applied")

    def check_counter(self, tag: str, value: int) -> None:
        replies = self.increment_replies[tag]
        sums = [reply for reply in replies if isinstance(reply, int)]
        max_value = sum(not is_refusal(reply) for reply in replies)
        check_promise(len(set(sums)) == len(sums), f"two increments of {tag}counter returned the same sum")
        check_promise(
            max(sums, default=0) <= value <= max_value,
            f"{tag}counter is {value} after {len(sums)} acknowledged and {max_value - len(sums)} unknown increments",
        )

    def count_results(self) -> Counter[str]:
        replies = [reply for tag in TAGS for reply in self.increment_replies[tag]]
        counts = Counter(self.completed_steps)
        counts["transfers"] = len(self.committed_transfers)
        counts["refused transfers"] = len(self.refused_transfers)
        counts["increments"] = sum(isinstance(reply, int) for reply in replies)
        counts["unknown increments"] = sum(isinstance(each, ErrorReply) and not is_refusal(each) for each in replies)
        counts["swaps"] = len(self.swapped_ids)
        return counts
