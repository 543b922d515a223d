"""Measures import, backups, chunk moves, repair and restore on six servers with JSON payments, and checks every row."""

import argparse
import dataclasses
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from jobs.cluster import Build, find_library_directory
from jobs.meter import Result
from jobs.scenario import Scenario

OWN_LAUNCHER = Path(__file__).resolve().parents[2] / "shardfence"
JOBS = ["backup", "move", "repair", "restore"]
COLUMNS = ["s", "MiB/s", "cpu/GiB", "cli/GiB", "read/B", "write/B", "log/B", "p99_ms", "max_ms", "failed"]
DISK_TEST_MIB = 1024


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/measure-jobs", description=__doc__)
    parser.add_argument("launcher", nargs="?", type=Path, default=OWN_LAUNCHER, help="any build from 0.6.2 on")
    parser.add_argument("--rows-mib", type=int, nargs="+", default=[4000], help="with two sizes, also the slope")
    parser.add_argument("--jobs", nargs="*", choices=JOBS, default=JOBS, help="the jobs after the import")
    parser.add_argument("--tls", action="store_true", help="use credentials, and an encrypted repository")
    parser.add_argument("--latency-budget", default="5ms")
    parser.add_argument("--merge-wait", type=float, default=8, help="seconds after the moves that count in their costs")
    parser.add_argument("--no-verify-new", dest="verify_new", action="store_false", help="0.6.2 has no `verify --new`")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="needs three times --rows-mib")
    parser.add_argument("--base-port", type=int, default=28000, help="the first of 50")
    parser.add_argument("--output", type=Path, help="a file for all figures as JSON, with the busiest threads")
    return parser.parse_args()


def measure_disk_mib_per_s(directory: Path) -> float:
    path = directory / "disk-test"
    start_s = time.monotonic()
    options = ["bs=1M", f"count={DISK_TEST_MIB}", "oflag=direct", "conv=fsync", "status=none"]
    subprocess.run(["dd", "if=/dev/zero", f"of={path}", *options], check=True)
    duration_s = time.monotonic() - start_s
    path.unlink()
    return DISK_TEST_MIB / duration_s


def print_results(results: list[Result]) -> None:
    print("job    ", *(f"{column:>7}" for column in COLUMNS))
    for result in results:
        values = [result.figures.get(column) for column in COLUMNS]
        print(f"{result.job:7}", *(f"{'':7}" if v is None else f"{v:7.{0 if v >= 100 else 2}f}" for v in values))


def print_slopes(small: list[Result], large: list[Result]) -> None:
    """The slope between two sizes leaves out fixed costs, such as the start of a command and compilation."""
    for first, second in zip(small, large, strict=True):
        if "MiB" in first.figures:
            a, b = first.figures, second.figures
            mib = b["MiB"] - a["MiB"]
            cpu_s_per_gib = sum((b[name] * b["MiB"] - a[name] * a["MiB"]) / mib for name in ("cpu/GiB", "cli/GiB"))
            print(f"slope {first.job}: {mib / (b['s'] - a['s']):.0f} MiB/s, {cpu_s_per_gib:.2f} CPU-s/GiB")


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    for launcher in {OWN_LAUNCHER, options.launcher}:
        subprocess.run([launcher.absolute(), "--version"], check=True, stdout=subprocess.DEVNULL)
    driver_jar = next(find_library_directory(OWN_LAUNCHER).glob("shardfence-bench-*.jar"))
    build = Build(Path(os.path.abspath(options.launcher)), driver_jar)
    runs = []
    mismatch_count = 0
    for rows_mib in options.rows_mib:
        with tempfile.TemporaryDirectory(dir=options.directory) as name:
            disk_mib_per_s = measure_disk_mib_per_s(Path(name))
            scenario = Scenario(build, options, rows_mib, Path(name))
            runs.append(scenario.run_jobs())
        print(f"{rows_mib} MiB, {scenario.mismatch_count} wrong rows; the disk writes {disk_mib_per_s:.0f} MiB/s")
        print_results(runs[-1])
        mismatch_count += scenario.mismatch_count
    if len(runs) > 1:
        print_slopes(runs[0], runs[-1])
    if options.output:
        options.output.write_text(json.dumps(runs, default=dataclasses.asdict, indent=1))
    failed_count = sum(result.figures.get("failed", 0) for run in runs for result in run)
    return 1 if mismatch_count or failed_count else 0


if __name__ == "__main__":
    sys.exit(main())
