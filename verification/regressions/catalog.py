"""Finds the ids of the open bugs in the README, in the cases and in the Java tests."""

import re
from pathlib import Path

CHECKOUT = Path(__file__).resolve().parents[2]


def list_case_ids() -> list[str]:
    return sorted(path.stem.replace("_", "-") for path in (Path(__file__).parent / "cases").glob("[a-z]*.py"))


def list_guarantee_ids() -> list[str]:
    return sorted(path.stem.replace("_", "-") for path in (Path(__file__).parent / "guarantees").glob("[a-z]*.py"))


def find_java_ids() -> set[str]:
    paths = [*CHECKOUT.glob("*/src/test/java/**/*.java"), *CHECKOUT.glob("*/*/src/test/java/**/*.java")]
    pattern = re.compile(r'KnownBugs\.expectFailure\(\s*"([^"]+)"')
    return {bug_id for path in paths for bug_id in pattern.findall(path.read_text("utf-8"))}


def find_readme_ids() -> set[str]:
    section = (CHECKOUT / "README.md").read_text("utf-8").partition("\n## Known issues\n")[2].partition("\n## ")[0]
    first_cells = re.findall(r"^\|([^|]*)\|", section, re.MULTILINE)
    return set(re.findall(r"[a-z][a-z0-9-]*-\d+", " ".join(first_cells)))


def find_mismatches() -> list[str]:
    tested_ids, listed_ids = {*list_case_ids(), *find_java_ids()}, find_readme_ids()
    return [
        f"{bug_id} has a test that is expected to fail, but no row under 'Known issues' in README.md"
        if bug_id in tested_ids
        else f"{bug_id} has a row under 'Known issues' in README.md, but no test that is expected to fail"
        for bug_id in sorted(tested_ids ^ listed_ids)
    ]
