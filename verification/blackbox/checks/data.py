"""Checks of scans and of error replies."""

from collections import Counter
from collections.abc import Iterator
from fnmatch import fnmatchcase

from blackbox.record import Record

TRANSIENT_ERRORS = ("UNKNOWN", "UNAVAILABLE", "OVERLOADED", "CONNECTION")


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


def check_errors(record: Record) -> Iterator[str]:
    for operation in record.operations + record.ordered_operations:
        if operation.error and not operation.error.startswith(TRANSIENT_ERRORS):
            yield f"a valid request got an undocumented error: {operation}"
