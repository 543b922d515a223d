"""Checks that a write of several keys is atomic, and that counters and conditional writes apply once.

`Record.transactions` has these kinds. A pair is two keys of one tag that every write changes together, to one value.

| kind      | value              | result                           |
| read_pair | of the first key   | the value of the second key      |
| swap      | the expected value | whether the pair was replaced    |
| increment |                    | the sum, in decimal              |
| count     |                    | the counter's value, in decimal  |
"""

import bisect
from collections import Counter, defaultdict
from collections.abc import Iterator

from blackbox.record import Operation, Record

PAIR_SUFFIXES = (":first", ":second")


def get_transactions(record: Record, kind: str) -> list[Operation]:
    return [each for each in record.transactions if each.kind == kind and each.status == "ok"]


def check_pairs(record: Record) -> Iterator[str]:
    for read in get_transactions(record, "read_pair"):
        if read.value != read.result:
            yield f"a read returned a part of a write: {read}"
    for backup in record.backups + record.repository_backups:
        for pair in sorted({key.rpartition(":")[0] for key in backup.rows if key.endswith(PAIR_SUFFIXES)}):
            first, second = (backup.rows.get(pair + suffix) for suffix in PAIR_SUFFIXES)
            if first != second:
                yield f"the backup from {backup.begin_s:.3f} has a part of a write of {pair}: {first} and {second}"
    replaced = Counter((each.key, each.value) for each in get_transactions(record, "swap") if each.result)
    yield from (f"{count} writes replaced {value} of {key}" for (key, value), count in replaced.items() if count > 1)


def check_counter(operations: list[Operation]) -> Iterator[str]:
    """A value counts at least the increments that had ended when its operation began, and at most those that had begun."""
    increments = [each for each in operations if each.kind == "increment" and each.status != "failed"]
    begin_times_s = sorted(each.begin_s for each in increments)
    acknowledged = sorted((each for each in operations if each.status == "ok"), key=lambda each: each.end_s)
    sums = Counter(each.result for each in increments if each.status == "ok")
    yield from (f"{count} increments of {operations[0].key} returned {value}" for value, count in sums.items() if count > 1)
    ended_count = minimum = 0
    for operation in sorted(acknowledged, key=lambda each: each.begin_s):
        while acknowledged[ended_count].end_s < operation.begin_s:
            minimum = max(minimum, int(str(acknowledged[ended_count].result)))
            ended_count += 1
        lowest, highest = minimum + (operation.kind == "increment"), bisect.bisect(begin_times_s, operation.end_s)
        if not lowest <= int(str(operation.result)) <= highest:
            yield f"expected a value from {lowest} to {highest}, but got {operation}"


def check_counters(record: Record) -> Iterator[str]:
    operations_by_key: dict[str, list[Operation]] = defaultdict(list)
    for operation in record.transactions:
        if operation.kind in ("increment", "count"):
            operations_by_key[operation.key].append(operation)
    for operations in operations_by_key.values():
        yield from check_counter(operations)
