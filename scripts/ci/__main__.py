"""Builds once, runs the stages in parallel, and reports every failure. Naming a module also formats and lints it."""

import argparse
import shutil
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from xml.etree import ElementTree

from ci import stages
from ci.scheduler import StageResult, get_slot_count, run_stages

LOG_DIRECTORY = Path("target/test-logs")
LOG_TAIL_LINE_COUNT = 80


def parse_arguments() -> argparse.Namespace:
    names = stages.list_stage_names()
    parser = argparse.ArgumentParser(prog="scripts/test", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="STAGE", help=f"any of {', '.join(names)} (default: all)")
    parser.add_argument(
        "--slots", type=int, default=get_slot_count(), help="cores to use, with 3 GiB each (default: %(default)s)"
    )
    arguments = parser.parse_args()
    arguments.names = [name.rstrip("/") for name in arguments.names]
    if unknown_names := sorted(set(arguments.names) - set(names)):
        parser.error(f"unknown stage {', '.join(unknown_names)}; choose from {', '.join(names)}")
    if arguments.slots < 1:
        parser.error(f"--slots must be at least 1, but is {arguments.slots}")
    return arguments


def get_report_directory(module: str) -> Path:
    return Path(module, "target/surefire-reports")


def count_tests(module: str) -> Counter[str]:
    counts: Counter[str] = Counter()
    for report in get_report_directory(module).glob("TEST-*.xml"):
        for case in ElementTree.parse(report).iterfind("testcase"):
            tags = {child.tag for child in case}
            counts["failed" if tags & {"failure", "error"} else "skipped" if "skipped" in tags else "passed"] += 1
    return counts


def format_result(result: StageResult) -> str:
    verdict = "FAILED" if result.exit_code else "ok"
    return f"{result.name:<24} {verdict:<6} {result.elapsed_s:5.0f} s {result.cpu_s:6.0f} CPU-s"


def print_summary(results: Sequence[StageResult], modules: Sequence[str]) -> bool:
    """Prints the end of each failed stage's log and the test counts, and returns whether all stages passed."""
    failed_results = [result for result in results if result.exit_code]
    for result in failed_results:
        lines = result.log_path.read_text(errors="replace").splitlines()
        print(f"\n=== {result.name}: the end of {result.log_path}", *lines[-LOG_TAIL_LINE_COUNT:], sep="\n")
    counts_by_module = {module: count_tests(module) for module in modules}
    failures = [result.name for result in failed_results]
    failures += [f"{module} (ran no test)" for module, counts in counts_by_module.items() if not counts]
    print(f"\nFailed stages: {', '.join(failures)}" if failures else f"\nAll {len(results)} stages passed.")
    if modules:
        counts = sum(counts_by_module.values(), Counter())
        print(f"JUnit: {counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")
    return not failures


def main() -> int:
    arguments = parse_arguments()
    start_time_s = time.monotonic()
    named_modules = [module for module in stages.list_modules() if module in arguments.names]
    requested_names = {*arguments.names, *(["format", "lint"] if named_modules else [])}
    names = [name for name in stages.list_stage_names() if name in requested_names or not requested_names]
    modules = [module for module in stages.list_modules() if module in names]

    if modules:
        subprocess.run(stages.create_build_command(named_modules, not requested_names, arguments.slots), check=True)
    archive = ""
    if stages.ARCHIVE_STAGE_NAMES.intersection(names):
        archive = subprocess.run(["scripts/package"], stdout=subprocess.PIPE, text=True, check=True).stdout.strip()
    for module in modules:
        shutil.rmtree(get_report_directory(module), ignore_errors=True)
    LOG_DIRECTORY.mkdir(parents=True, exist_ok=True)
    print(f"Built in {time.monotonic() - start_time_s:.0f} s. Running {len(names)} stages, with logs in {LOG_DIRECTORY}.", flush=True)

    selected_stages = [stages.create_stage(name, named_modules, archive, arguments.slots) for name in names]
    results = []
    for result in run_stages(selected_stages, arguments.slots, LOG_DIRECTORY):
        results.append(result)
        print(f"{(time.monotonic() - start_time_s) / 60:5.1f} min  {format_result(result)}", flush=True)
    return 0 if print_summary(results, modules) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except subprocess.CalledProcessError as error:
        sys.exit(f"scripts/test: the build failed with exit code {error.returncode}, so no stage ran")
