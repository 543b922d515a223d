"""Checks of scans, of resent writes and of error replies."""

from collections import Counter
from collections.abc import Iterator
from fnmatch import fnmatchcase

from blackbox.record import Operation, Record

TRANSIENT_ERRORS = ("UNKNOWN", "UNAVAILABLE", "OVERLOADED", "CONNECTION")
RESEND_KEY_KIND = "resend"


def check_scans(record: Record) -> Iterator[str]:
    writes = [each for each in record.operations if ":once:" in each.key and each.value and each.status != "failed"]
    for scan in record.scans:
        matching = [each for each in writes if fnmatchcase(each.key, scan.pattern)]
        required = {each.key for each in matching if each.status == "ok" and each.end_s < scan.begin_s}
        allowed = {each.key for each in matching if each.begin_s < scan.end_s}
        problems = {
            "omitted": required - set(scan.keys),
            "invented": set(scan.keys) - allowed,
            "repeated": {key for key, count in Counter(scan.keys).items() if count > 1},
        }
        for problem, keys in problems.items():
            if keys:
                yield f"the scan from {scan.begin_s:.3f} to {scan.end_s:.3f} {problem} {sorted(keys)[:5]}"


def get_resend_operations(record: Record) -> list[Operation]:
    return [each for each in record.ordered_operations if f":{RESEND_KEY_KIND}:" in each.key]


def check_resends(record: Record) -> Iterator[str]:
    """Each such key has one writer, so a write without a reply may be read only until its next acknowledged one."""
    allowed_values: dict[str, set[str | None]] = {}
    for operation in sorted(get_resend_operations(record), key=lambda each: each.begin_s):
        allowed = allowed_values.setdefault(operation.key, {None})
        if operation.kind == "get":
            if operation.status == "ok" and operation.result not in allowed:
                yield f"an acknowledged write was undone: expected one of {allowed}, but got {operation}"
        elif operation.status == "ok":
            allowed_values[operation.key] = {operation.value}
        elif operation.status == "unknown":
            allowed.add(operation.value)


def check_errors(record: Record) -> Iterator[str]:
    for operation in record.operations + record.ordered_operations + record.transactions:
        if operation.error and not operation.error.startswith(TRANSIENT_ERRORS):
            yield f"a valid request got an undocumented error: {operation}"
