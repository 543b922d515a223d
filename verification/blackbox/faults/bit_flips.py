"""Flips bits in the table files of one server on this machine, and prints how many."""

import argparse
import os
import random
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

POLL_INTERVAL_S = 0.003
MAX_DELAY_S = 0.2


def list_exports(process_id: int, _: Path) -> list[Path]:
    exports = []
    for path in Path(f"/proc/{process_id}/fd").iterdir():
        with suppress(FileNotFoundError):
            if is_export(path):
                exports.append(path)
    return exports


def is_export(descriptor_path: Path) -> bool:
    return os.readlink(descriptor_path).startswith("/memfd:shardfence-export")


STAGES: dict[str, Callable[[int, Path], list[Path]]] = {
    "exported": list_exports,
    "arriving": lambda _, data_directory: list(data_directory.glob("state/tables/*")),
    "stored": lambda _, data_directory: list(data_directory.glob("state/*.sst")),
}


def flip_bit(descriptor: int, generator: random.Random) -> bool:
    """Returns False if the file is empty. One flip in five hits the first block, and one the last."""
    size = os.fstat(descriptor).st_size
    if not size:
        return False
    block_offset = generator.randrange(min(size, 4096))
    offset = generator.choice([block_offset, size - 1 - block_offset, *[generator.randrange(size)] * 3])
    content = os.pread(descriptor, 1, offset)
    return bool(content and os.pwrite(descriptor, bytes([content[0] ^ 1 << generator.randrange(8)]), offset))


def flip_bits(
    stage: str, process_id: int, data_directory: Path, duration_s: float, file_share: float, generator: random.Random
) -> int:
    """Flips one bit in `file_share` of the files, at once or up to MAX_DELAY_S after each appears. Returns the count."""
    flip_times_s: dict[tuple[Path, int], float] = {}
    flip_count, end_s = 0, time.monotonic() + duration_s
    while (now_s := time.monotonic()) < end_s:
        for path in STAGES[stage](process_id, data_directory):
            with suppress(OSError), path.open("r+b", buffering=0) as file:
                # The server may have reused the descriptor for another file since the listing.
                if stage == "exported" and not is_export(Path(f"/proc/self/fd/{file.fileno()}")):
                    continue
                identity = path, os.fstat(file.fileno()).st_ino
                if identity not in flip_times_s:
                    delay_s = generator.choice([0, generator.uniform(0, MAX_DELAY_S)])
                    flip_times_s[identity] = now_s + delay_s if generator.random() < file_share else end_s
                if flip_times_s[identity] <= now_s and flip_bit(file.fileno(), generator):
                    flip_times_s[identity] = end_s
                    flip_count += 1
        time.sleep(POLL_INTERVAL_S)
    return flip_count


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m blackbox.faults.bit_flips", description=__doc__)
    parser.add_argument("stage", choices=STAGES)
    parser.add_argument("--pid", type=int, required=True, help="of the server")
    parser.add_argument("--data-directory", type=Path, required=True, help="of the server")
    parser.add_argument("--duration", type=float, default=10, metavar="SECONDS", help="(default: 10)")
    parser.add_argument("--file-share", type=float, default=0.5, help="of the files to damage (default: 0.5)")
    parser.add_argument("--seed", type=int, default=1, help="(default: 1)")
    arguments = parser.parse_args()
    target = arguments.stage, arguments.pid, arguments.data_directory
    flip_count = flip_bits(*target, arguments.duration, arguments.file_share, random.Random(arguments.seed))
    print(f"flipped {flip_count} bits in {arguments.stage} files")


if __name__ == "__main__":
    main()
