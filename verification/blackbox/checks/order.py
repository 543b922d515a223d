"""Decides for each key whether its operations have a linearization that also keeps each client's order.

The search merges the clients' sequences of successful operations, so its cost is polynomial in the pipeline depth. A write
with an unknown outcome may apply once, at any time after it began. It is applied only when a result requires it.
"""

from collections import defaultdict
from collections.abc import Iterator

from blackbox.checks.backup_reads import create_backup_readers
from blackbox.checks.linearizability import apply_operation
from blackbox.record import Operation, Record

# The key's value, and the indexes of the unknown writes that have been applied.
Register = tuple[str | None, frozenset[int]]


def explain_result(
    operation: Operation, register: Register, unknown_writes: dict[int, Operation], read_values: set[str | bool | None]
) -> Register | None:
    """Returns the register after `operation`, if one of `unknown_writes` just before it gives its recorded result.

    A DEL does not show which SET it removed. A SET in `read_values` is left to its GET, and the others are interchangeable.
    """
    _, applied = register
    for index, write in unknown_writes.items():
        result, value = apply_operation(operation, write.value)
        is_reserved = operation.kind != "get" and write.value is not None and write.value in read_values
        if index not in applied and result == operation.result and not is_reserved:
            return value, applied | {index}
    return None


def find_unordered_operations(operations: list[Operation]) -> list[Operation]:
    """Takes GETs, SETs and DELs. Returns each client's next operation where the longest order ends, or [] if it is complete."""
    sequences: dict[str, list[Operation]] = defaultdict(list)
    for operation in operations:
        if operation.status == "ok":
            sequences[operation.client].append(operation)
    unknown_writes = [each for each in operations if each.status == "unknown" and each.kind != "get"]
    unknown_writes.sort(key=lambda each: each.begin_s)
    read_values = {each.result for each in operations if each.status == "ok" and each.kind == "get"}
    stack: list[tuple[tuple[int, ...], Register]] = [((0,) * len(sequences), (None, frozenset()))]
    visited, longest_length, blocked = set(stack), -1, []
    while stack:
        offsets, register = stack.pop()
        heads = {
            client: sequence[offsets[client]]
            for client, sequence in enumerate(sequences.values())
            if offsets[client] < len(sequence)
        }
        if not heads:
            return []
        if sum(offsets) > longest_length:
            longest_length, blocked = sum(offsets), list(heads.values())
        deadline_s = min(each.end_s for each in heads.values())
        successors = []
        for client, operation in sorted(heads.items(), key=lambda item: -item[1].end_s):
            if operation.begin_s > deadline_s:
                continue
            next_offsets = (*offsets[:client], offsets[client] + 1, *offsets[client + 1 :])
            result, value = apply_operation(operation, register[0])
            if result != operation.result:
                begun = {index: each for index, each in enumerate(unknown_writes) if each.begin_s <= deadline_s}
                if explained := explain_result(operation, register, begun, read_values):
                    successors.append((next_offsets, explained))
            elif operation.kind == "get":
                successors = [(next_offsets, register)]  # A matching read excludes no order, so it needs no branch.
                break
            else:
                successors.append((next_offsets, (value, register[1])))
        stack += [each for each in successors if each not in visited]
        visited.update(successors)
    return blocked


def check_order(record: Record) -> Iterator[str]:
    operations_by_key: dict[str, list[Operation]] = defaultdict(list)
    for operation in record.ordered_operations:
        operations_by_key[operation.key].append(operation)
    backups = create_backup_readers(record)
    for key, operations in operations_by_key.items():
        if blocked := find_unordered_operations(operations + [backup.create_read(key) for backup in backups]):
            yield f"no order continues with any of {sorted(blocked, key=lambda each: each.end_s)}"
