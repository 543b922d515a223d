"""Runs one case, inside the namespaces that the runner has created, and exits with its verdict."""

import importlib
import os
import sys
from pathlib import Path

from regressions.catalog import list_guarantee_ids
from regressions.cluster import Cluster
from regressions.verdicts import BrokenPromiseError, UnsupportedMachineError, Verdict


def run_case(bug_id: str, launcher: str, directory: str) -> tuple[Verdict, str]:
    # The optimizing compiler would take most of the CPU time of nodes that run this briefly.
    os.environ["SHARDFENCE_NODE_OPTS"] = "-XX:TieredStopAtLevel=1"
    must_pass = bug_id in list_guarantee_ids()
    package = "guarantees" if must_pass else "cases"
    module = importlib.import_module(f"regressions.{package}.{bug_id.replace('-', '_')}")
    try:
        module.run_case(Cluster(Path(launcher), Path(directory)))
    except BrokenPromiseError as error:
        return Verdict.FAILED if must_pass else Verdict.FAILED_AS_EXPECTED, str(error)
    except UnsupportedMachineError as error:
        return Verdict.NOT_RUN, str(error)
    if must_pass:
        return Verdict.PASSED, "the guarantee held"
    return Verdict.PASSED_UNEXPECTEDLY, "the bug did not show; if it is fixed, delete its case and its row in README.md"


if __name__ == "__main__":
    if os.getppid() != 1:
        sys.exit("a case changes mounts and firewall rules, so it needs its own namespaces; run python3 -m regressions")
    verdict, description = run_case(*sys.argv[1:])
    print(description)
    sys.exit(verdict.value)
