"""Decides for each key whether its operations are linearizable as one register.

The search keeps every configuration that is possible so far: the register's value, and the pending operations that have
already taken effect. An operation with an unknown outcome stays pending for ever.
"""

from collections import defaultdict
from collections.abc import Iterator

from blackbox.checks.backup_reads import create_backup_readers
from blackbox.record import Operation, Record

Configuration = tuple[str | None, frozenset[int]]
READ_KINDS = ("get", "exists")


def apply_operation(operation: Operation, value: str | None) -> tuple[str | bool | None, str | None]:
    """Returns the result and the new value."""
    exists = value is not None
    if operation.kind in READ_KINDS:
        return value if operation.kind == "get" else exists, value
    if operation.kind == "delete":
        return exists, None
    is_written = {"set": True, "set_nx": not exists, "set_xx": exists}[operation.kind]
    return is_written, operation.value if is_written else value


def complete_operation(
    configurations: set[Configuration], pending: dict[int, Operation], index: int
) -> set[Configuration]:
    """Returns the configurations in which pending[index] has taken effect."""
    completed: set[Configuration] = set()
    visited, stack = set(configurations), list(configurations)
    while stack:
        value, applied = stack.pop()
        if index in applied:
            completed.add((value, applied - {index}))
            continue
        for other_index in pending.keys() - applied:
            operation = pending[other_index]
            result, new_value = apply_operation(operation, value)
            successor = (new_value, applied | {other_index})
            is_possible = result == operation.result if operation.status == "ok" else new_value != value
            if is_possible and successor not in visited:
                visited.add(successor)
                stack.append(successor)
    return completed


def find_impossible_operation(operations: list[Operation]) -> Operation | None:
    events = []
    for index, operation in enumerate(operations):
        if operation.status == "ok":
            events += [(operation.begin_s, False, index), (operation.end_s, True, index)]
        elif operation.status == "unknown" and operation.kind not in READ_KINDS:
            events.append((operation.begin_s, False, index))
    configurations: set[Configuration] = {(None, frozenset())}
    pending: dict[int, Operation] = {}
    for _, is_end, index in sorted(events):
        if not is_end:
            pending[index] = operations[index]
            continue
        configurations = complete_operation(configurations, pending, index)
        if not configurations:
            return operations[index]
        del pending[index]
    return None


def check_linearizability(record: Record) -> Iterator[str]:
    """Covers every key that a client used or a backup holds, except those of the check `order`."""
    operations_by_key: dict[str, list[Operation]] = defaultdict(list)
    for operation in record.operations:
        operations_by_key[operation.key].append(operation)
    backups = create_backup_readers(record)
    backup_keys = {key for reader in backups for key in reader.backup.rows}
    for key in sorted(operations_by_key.keys() | (backup_keys - {each.key for each in record.ordered_operations})):
        operations = operations_by_key[key] + [backup.create_read(key) for backup in backups]
        if impossible := find_impossible_operation(operations):
            writes = [each for each in operations if each.kind not in READ_KINDS and each.begin_s <= impossible.end_s]
            yield f"no order explains {impossible}; the latest writes are {writes[-3:]}"
