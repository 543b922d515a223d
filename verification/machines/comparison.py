"""Compares every row of a restored cluster with a full read of the source, which must have had no writes since its backup."""

import hashlib
import subprocess
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

from blackbox.record import Json
from machines.machine import Machine

DIGESTS_FILE_NAME = "source-rows.txt"
EXPORTS_PER_LOADER = 3
EXAMPLE_COUNT = 5


def digest_row(line: bytes) -> bytes:
    """Returns a line of `export` with its SHA-256 in place of the value. JSON escapes every quote within the key."""
    return line.partition(b',"value')[0] + b" " + hashlib.sha256(line).hexdigest().encode()


def format_range(index: int, count: int) -> str:
    """The ranges of all indexes below `count` partition the positions."""
    end = f"{((index + 1) << 64) // count:016x}" if index + 1 < count else "100%"
    return f"{(index << 64) // count:016x}..{end}"


def read_digests(machine: Machine) -> list[bytes]:
    """Exports this loader's share of the positions."""

    def read_range(index: int) -> list[bytes]:
        positions = format_range(index, EXPORTS_PER_LOADER * len(machine.layout.loaders))
        command = [str(machine.launcher), "export", "--range", positions, "--output", "-"]
        with subprocess.Popen(command, bufsize=1 << 20, stdout=subprocess.PIPE, env=machine.get_environment()) as process:
            assert process.stdout
            digests = list(map(digest_row, process.stdout))
        if process.returncode != 0:
            raise RuntimeError(f"export --range {positions} exited {process.returncode}")
        return digests

    first_index = EXPORTS_PER_LOADER * machine.layout.loaders.index(machine.host)
    with ThreadPoolExecutor(EXPORTS_PER_LOADER) as executor:
        return [digest for digests in executor.map(read_range, range(first_index, first_index + EXPORTS_PER_LOADER)) for digest in digests]


def compare_digests(expected: Iterable[bytes], actual: Iterable[bytes]) -> Json:
    """A row with a wrong value is both missing and unexpected. A comparison of no rows fails."""
    expected_counts, actual_counts = Counter(expected), Counter(actual)
    result: Json = {"passed": bool(expected_counts) and expected_counts == actual_counts, "row_count": expected_counts.total()}
    for name, rows in ("missing", expected_counts - actual_counts), ("unexpected", actual_counts - expected_counts):
        result |= {f"{name}_count": rows.total(), name: [row.decode() for row in sorted(rows)[:EXAMPLE_COUNT]]}
    return result
