"""Runs the cases of the open bugs in parallel, after checking that the README's known issues name exactly those bugs."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from regressions.catalog import CHECKOUT, find_mismatches, list_case_ids, list_guarantee_ids
from regressions.verdicts import Verdict

CASE_TIMEOUT_S = 600
LOG_TAIL_LINE_COUNT = 15
# A case has its own ports, mounts and processes, and the kernel releases them when it ends. The shell reaps orphans.
NAMESPACE_COMMAND = [
    *("unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"),
    *("bash", "-c", 'ip link set lo up && "$@"; exit', "bash"),
]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m regressions", description=__doc__)
    parser.add_argument("bug_ids", nargs="*", metavar="ID", help="the cases to run (default: all)")
    parser.add_argument("--shardfence", type=Path, default=CHECKOUT / "shardfence", help="the launcher to test")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3), help="cases at once")
    parser.add_argument("--check-only", action="store_true", help="only compare the README with the tests")
    arguments = parser.parse_args()
    if unknown_ids := sorted(set(arguments.bug_ids) - {*list_case_ids(), *list_guarantee_ids()}):
        parser.error(f"there is no case for {', '.join(unknown_ids)}")
    return arguments


def find_namespace_error() -> str | None:
    try:
        probe = subprocess.run([*NAMESPACE_COMMAND, "true"], capture_output=True, text=True, check=False)
    except OSError as error:
        return str(error)
    return probe.stderr.strip() if probe.returncode else None


def format_node_logs(directory: Path) -> str:
    return "".join(
        f"--- {path.name}\n" + "".join(path.read_text(errors="replace").splitlines(True)[-LOG_TAIL_LINE_COUNT:])
        for path in sorted(directory.glob("cluster/logs/*.log"))
    )


def run_case(launcher: Path, bug_id: str) -> Verdict:
    directory = Path(tempfile.mkdtemp(prefix=f"shardfence-{bug_id}-"))
    command = [*NAMESPACE_COMMAND, sys.executable, "-m", "regressions.worker", bug_id, str(launcher), str(directory)]
    start_time_s = time.monotonic()
    try:
        process = subprocess.run(
            ["timeout", "--foreground", "--verbose", "--signal=KILL", str(CASE_TIMEOUT_S), *command],
            cwd=CHECKOUT / "verification",
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            check=False,
        )
        verdict = next((each for each in Verdict if each.value == process.returncode), Verdict.SETUP_FAILED)
        report = f"{bug_id}: {verdict.name} after {time.monotonic() - start_time_s:.0f} s: {process.stdout.strip()}\n"
        if verdict in (Verdict.SETUP_FAILED, Verdict.FAILED):
            report += process.stderr + format_node_logs(directory)
        print(report, end="", flush=True)
        return verdict
    finally:
        shutil.rmtree(directory, ignore_errors=True)


def main() -> int:
    arguments = parse_arguments()
    mismatches = [] if arguments.bug_ids else find_mismatches()
    for mismatch in mismatches:
        print(mismatch, file=sys.stderr)
    if arguments.check_only:
        return int(bool(mismatches))
    bug_ids = arguments.bug_ids or [*list_case_ids(), *list_guarantee_ids()]
    if (error := find_namespace_error()) is not None:
        print(f"{Verdict.NOT_RUN.name}: {', '.join(bug_ids)}: the cases need root, unshare and ip: {error}")
        return int(bool(mismatches))
    launcher = arguments.shardfence.resolve()
    # The first command builds the product and its class archive, which must not count towards a timeout.
    subprocess.run([launcher, "--version"], check=True)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        counts = Counter(executor.map(partial(run_case, launcher), bug_ids))
    print("Known issues:", ", ".join(f"{counts[verdict]} {verdict.name}" for verdict in Verdict))
    return int(len(mismatches) + counts[Verdict.SETUP_FAILED] + counts[Verdict.FAILED] > 0)


if __name__ == "__main__":
    sys.exit(main())
