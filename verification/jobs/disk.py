"""The sequential rates of a disk, with direct I/O."""

import subprocess
import time
from pathlib import Path

from jobs.report import DiskRates

DISK_TEST_MIB = 1024


def measure_copy_mib_per_s(*operands: str) -> float:
    start_s = time.monotonic()
    subprocess.run(["dd", "bs=4M", f"count={DISK_TEST_MIB // 4}", "status=none", *operands], check=True)
    return DISK_TEST_MIB / (time.monotonic() - start_s)


def measure_disk(directory: Path) -> DiskRates:
    path = directory / "disk-test"
    write_mib_per_s = measure_copy_mib_per_s("if=/dev/zero", f"of={path}", "oflag=direct", "conv=fsync")
    read_mib_per_s = measure_copy_mib_per_s(f"if={path}", "of=/dev/null", "iflag=direct")
    path.unlink()
    return DiskRates(read_mib_per_s, write_mib_per_s)
