"""Histories of one key, by example and against an exhaustive search."""

import itertools
import random
import unittest

from blackbox.checks.linearizability import apply_operation, find_impossible_operation
from blackbox.clients.positions import hash_tag
from blackbox.record import Operation
from blackbox.workloads.keys import decode_value, encode_value


def create_write(
    value: str | None, begin_s: float, end_s: float, status: str = "ok", kind: str = "set", result: bool = True
) -> Operation:
    return Operation(kind, "key", value, begin_s, end_s, status, result if status == "ok" else None)


def create_read(result: str | None, begin_s: float, end_s: float) -> Operation:
    return Operation("get", "key", None, begin_s, end_s, result=result)


def is_valid_order(order: tuple[Operation, ...]) -> bool:
    value = None
    for index, operation in enumerate(order):
        result, value = apply_operation(operation, value)
        if operation.status == "ok" and (
            result != operation.result or any(each.begin_s > operation.end_s for each in order[:index])
        ):
            return False
    return True


def search_exhaustively(operations: list[Operation]) -> bool:
    required_count = sum(each.status == "ok" for each in operations)
    orders = (
        order
        for size in range(required_count, len(operations) + 1)
        for order in itertools.permutations(operations, size)
    )
    return any(
        sum(each.status == "ok" for each in order) == required_count and is_valid_order(order) for order in orders
    )


class LinearizabilityTest(unittest.TestCase):
    def test_accepts_correct_histories(self) -> None:
        histories = {
            "overlapping writes": [create_write("a", 0, 3), create_write("b", 1, 2), create_read("a", 4, 5)],
            "late unknown write": [create_write("a", 0, 1, "unknown"), create_read(None, 2, 3), create_read("a", 4, 5)],
            "refused condition": [
                create_write("a", 0, 1),
                create_write("b", 2, 3, kind="set_nx", result=False),
                create_read("a", 4, 5),
            ],
        }
        for name, history in histories.items():
            with self.subTest(name):
                self.assertIsNone(find_impossible_operation(history))

    def test_rejects_broken_histories(self) -> None:
        histories = {
            "lost write": [create_write("a", 0, 1), create_read(None, 2, 3)],
            "stale read": [create_write("a", 0, 1), create_write("b", 2, 3), create_read("a", 4, 5)],
            "read before the write": [create_read("a", 0, 1), create_write("a", 2, 3)],
            "failed write applied": [create_write("a", 0, 1, "failed"), create_read("a", 2, 3)],
            "write applied twice": [
                create_write("a", 0, 1, "unknown"),
                create_read("a", 2, 3),
                create_write("b", 4, 5),
                create_read("a", 6, 7),
            ],
            "two NX writes": [create_write("a", 0, 2, kind="set_nx"), create_write("b", 1, 3, kind="set_nx")],
            "NX refused by its own retry": [create_write("a", 0, 1, kind="set_nx", result=False)],
            "XX on a missing row": [create_write("a", 0, 1, kind="set_xx")],
            "deleted row returns": [
                create_write("a", 0, 1),
                create_write(None, 2, 3, kind="delete"),
                create_read("a", 4, 5),
            ],
            "reads go backwards": [create_write("a", 0, 9), create_read("a", 1, 2), create_read(None, 3, 4)],
        }
        for name, history in histories.items():
            with self.subTest(name):
                self.assertIsNotNone(find_impossible_operation(history))

    def test_agrees_with_exhaustive_search(self) -> None:
        generator, verdicts = random.Random(1), set()
        for _ in range(500):
            history = []
            for value in "abcde":
                begin_s = generator.uniform(0, 5)
                end_s = begin_s + generator.uniform(0, 4)
                kind = generator.choice(["get", "set", "set_nx", "set_xx", "delete"])
                if kind == "get":
                    history.append(create_read(generator.choice([None, "a", "b"]), begin_s, end_s))
                else:
                    status = generator.choice(["ok", "ok", "unknown"])
                    history.append(
                        create_write(value, begin_s, end_s, status, kind, kind == "set" or generator.random() < 0.5)
                    )
            expected = search_exhaustively(history)
            self.assertEqual(find_impossible_operation(history) is None, expected, history)
            verdicts.add(expected)
        self.assertEqual(verdicts, {True, False})

    def test_corrupt_value_matches_no_write(self) -> None:
        self.assertEqual(decode_value(encode_value("v1")), "v1")
        self.assertNotEqual(decode_value(encode_value("v1")[:-1]), "v1")

    def test_hash_matches_xxh64(self) -> None:
        self.assertEqual([hash_tag(b""), hash_tag(b"a")], [0xEF46DB3751D8E999, 0xD24EC4F1A98C6E5B])
