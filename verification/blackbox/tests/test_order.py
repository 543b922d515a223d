"""Gives the check `order` pipelines with known verdicts, and compares it with an exhaustive search."""

import itertools
import random
import unittest

from blackbox.checks.linearizability import apply_operation
from blackbox.checks.order import find_unordered_operations
from blackbox.record import Operation


def create_set(value: str, status: str = "ok") -> Operation:
    return Operation("set", "key", value, 0, 10, status, True, client="writer")


def create_get(result: str | None, begin_s: float) -> Operation:
    return Operation("get", "key", None, begin_s, begin_s + 0.5, result=result, client="reader")


def is_valid_order(order: tuple[tuple[int, Operation], ...]) -> bool:
    value = None
    for _, operation in order:
        result, value = apply_operation(operation, value)
        if operation.status == "ok" and result != operation.result:
            return False
    return not any(
        later.end_s < earlier.begin_s
        or (earlier.status == "ok" and earlier.client == later.client and later_index < earlier_index)
        for (earlier_index, earlier), (later_index, later) in itertools.combinations(order, 2)
        if later.status == "ok"
    )


def create_random_history(generator: random.Random) -> list[Operation]:
    operations = []
    for client in "ab":
        begin_s = end_s = 0.0
        for index in range(3):
            begin_s += generator.choice([0, generator.uniform(0, 3)])
            end_s = max(begin_s, end_s) + generator.random()
            kind = generator.choice(["set", "set", "get", "delete"])
            results = {"set": [True], "delete": [True, False], "get": [None, "a0", "a1", "b0", "b1"]}[kind]
            value, status = f"{client}{index}" if kind == "set" else None, generator.choice(["ok"] * 4 + ["unknown"])
            result = generator.choice(results)
            operations.append(Operation(kind, "key", value, begin_s, end_s, status, result, client=client))
    return operations


class OrderTest(unittest.TestCase):
    def test_accepts_only_last_write_of_deep_pipeline(self) -> None:
        writes = [create_set(f"v{index}") for index in range(2000)]
        self.assertFalse(find_unordered_operations([*writes, create_get("v1999", 11)]))
        self.assertTrue(find_unordered_operations([*writes, create_get("v1998", 11)]))

    def test_rejects_reordering_that_is_overwritten_later(self) -> None:
        writes = [create_set(value) for value in "abc"]
        self.assertFalse(find_unordered_operations([*writes, create_get("a", 1), create_get("b", 2)]))
        self.assertTrue(find_unordered_operations([*writes, create_get("b", 1), create_get("a", 2)]))

    def test_rejects_visible_failed_write(self) -> None:
        self.assertTrue(find_unordered_operations([create_set("a", "failed"), create_get("a", 11)]))

    def test_applies_unknown_write_late_but_once(self) -> None:
        writes = [create_set("a", "unknown"), create_set("b")]
        reads = [create_get("a", 1), create_get("b", 11), create_get("a", 12)]
        self.assertFalse(find_unordered_operations(writes + reads[1:]))
        self.assertTrue(find_unordered_operations(writes + reads))

    def test_rejects_two_removals_of_one_unknown_write(self) -> None:
        deletes = [Operation("delete", "key", None, time_s, time_s, result=True, client="reader") for time_s in (1, 2)]
        writes = [create_set(value, "unknown") for value in "ab"]
        self.assertFalse(find_unordered_operations(writes + deletes))
        self.assertTrue(find_unordered_operations(writes[:1] + deletes))
        self.assertTrue(find_unordered_operations([*writes, *deletes, create_get("a", 3)]))

    def test_agrees_with_exhaustive_search(self) -> None:
        generator, verdicts = random.Random(1), set()
        for _ in range(1000):
            operations = create_random_history(generator)
            expected = any(map(is_valid_order, itertools.permutations(enumerate(operations))))
            self.assertEqual(not find_unordered_operations(operations), expected, operations)
            verdicts.add(expected)
        self.assertEqual(verdicts, {False, True})
