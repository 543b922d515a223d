"""Measures import, backups, chunk moves, repair and restore on six servers with JSON payments, and checks every row."""

import argparse
import dataclasses
import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from jobs.cluster import Build, find_library_directory
from jobs.disk import measure_disk
from jobs.report import print_breakdown, print_results, print_slopes
from jobs.scenario import Scenario

OWN_LAUNCHER = Path(__file__).resolve().parents[2] / "shardfence"
JOBS = ["backup", "move", "repair", "restore"]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/measure-jobs", description=__doc__)
    parser.add_argument("launcher", nargs="?", type=Path, default=OWN_LAUNCHER, help="any build from 0.6.2 on")
    parser.add_argument("--rows-mib", type=int, nargs="+", default=[4000], help="with two sizes, also the slope")
    parser.add_argument("--jobs", nargs="*", choices=[*JOBS, "abort"], default=JOBS, help="the jobs after the import")
    parser.add_argument("--tls", action="store_true", help="use credentials, and an encrypted repository")
    parser.add_argument("--latency-budget", default="5ms")
    parser.add_argument("--server-rate", help="a cap on the bytes of files into and out of each server, such as 50MiB/s")
    parser.add_argument("--merge-wait", type=float, default=8, help="seconds after the moves that count in their costs")
    parser.add_argument("--no-verify-new", dest="verify_new", action="store_false", help="0.6.2 has no `verify --new`")
    parser.add_argument("--export-files", action="store_true", help="0.6.2 has no `export --output -`")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="needs three times --rows-mib")
    parser.add_argument("--loaded-cache", type=Path, help="keep the loaded cluster here, and restart copies of it")
    parser.add_argument("--explain", nargs="*", default=[], metavar="JOB", help="print where these rows' time went")
    parser.add_argument("--base-port", type=int, default=28000, help="the first of 50")
    parser.add_argument("--output", type=Path, help="a file for all figures as JSON, with the busiest threads")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    for launcher in {OWN_LAUNCHER, options.launcher}:
        subprocess.run([launcher.absolute(), "--version"], check=True, stdout=subprocess.DEVNULL)
    driver_jar = next(find_library_directory(OWN_LAUNCHER).glob("shardfence-bench-*.jar"))
    build = Build(Path(os.path.abspath(options.launcher)), driver_jar, streams_exports=not options.export_files)
    runs = []
    mismatch_count = 0
    for rows_mib in options.rows_mib:
        with tempfile.TemporaryDirectory(dir=options.directory) as name:
            disk = measure_disk(Path(name))
            scenario = Scenario(build, options, rows_mib, Path(name))
            runs.append(scenario.run_jobs())
        for result in runs[-1]:
            if result.job in options.explain:
                print_breakdown(result, disk)
        disk_text = f"the disk reads {disk.read_mib_per_s:.0f} and writes {disk.write_mib_per_s:.0f} MiB/s"
        print(f"{rows_mib} MiB, {scenario.mismatch_count} wrong rows; {disk_text}")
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
