"""The build, and the stages that only read its output. See journal/decisions/parallel-ci.md."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

from ci.scheduler import Stage

# Without resumption each download has its own temporary file, so concurrent runs of Maven can share a local repository.
CONCURRENT_DOWNLOAD_OPTION = "-Daether.connector.resumeDownloads=false"
MAVEN = ["mvn", "--batch-mode", "--no-transfer-progress", "-Ppeers", CONCURRENT_DOWNLOAD_OPTION]
MIN_STAGE_SLOT_COUNT = 2
# These stages run the packaged product.
ARCHIVE_STAGE_NAMES = {"archive", "client-artifact", "regressions"}


@dataclass(frozen=True)
class Demand:
    """The share of the machine's slots that a stage gets in a full run, and the slots for each of its parallel jobs."""

    share: float = 0
    slots_per_job: float = 2

    def get_slot_count(self, machine_slot_count: int) -> int:
        return max(MIN_STAGE_SLOT_COUNT, int(self.share * machine_slot_count))

    def get_job_count(self, machine_slot_count: int) -> int:
        return max(1, int(self.share * machine_slot_count / self.slots_per_job))


# In the order in which they start, longest first. Every other stage follows with the default demand.
DEMANDS = {
    "cli": Demand(0.38, slots_per_job=1.5),
    "verification/simulator": Demand(0.19, slots_per_job=1),
    "verification/model": Demand(0.13),
    "client-artifact": Demand(),
    "lint": Demand(0.07, slots_per_job=1),
    "regressions": Demand(0.13, slots_per_job=1),
    "runtime/storage": Demand(0.07, slots_per_job=1),
    "core/coordinator": Demand(0.07, slots_per_job=1),
    "core/raft": Demand(0.07, slots_per_job=1),
    # Last, because its cold nodes must meet timeouts of 2 s, which the first minutes' load can exceed.
    "archive": Demand(),
}


def list_modules() -> list[str]:
    elements = ElementTree.parse("pom.xml").iterfind(".//{*}module")
    return list(dict.fromkeys(element.text for element in elements if element.text))


def list_test_sources(module: str) -> list[Path]:
    root = Path(module, "src/test/java")
    return sorted(path.relative_to(root) for path in root.rglob("*.java"))


def list_stage_names() -> list[str]:
    tested_modules = [module for module in list_modules() if list_test_sources(module)]
    return list(dict.fromkeys([*DEMANDS, *tested_modules, "python", "format"]))


def select_projects(modules: Sequence[str]) -> list[str]:
    return ["--projects", ",".join(modules), "--also-make"] if modules else []


def create_build_command(modules: Sequence[str], is_full_run: bool, slot_count: int) -> list[str]:
    goals = ["clean", "test-compile"] if is_full_run else ["test-compile"]
    return [*MAVEN, "--quiet", f"--threads={slot_count}", *select_projects(modules), *goals]


def create_module_command(module: str, fork_count: int) -> list[str]:
    """Runs the tests of one module. Maven itself would first wait for the tests of the modules that it depends on."""
    includes = ",".join(map(str, list_test_sources(module)))
    # The phase `compile` makes Maven resolve the other modules to their classes. Its goals would rewrite those.
    skipped_goals = ["-Dmaven.main.skip", "-Dmaven.resources.skip", "-Dprotobuf.skip"]
    options = [*skipped_goals, f"-Dsurefire.includes={includes}", f"-DforkCount={fork_count}"]
    return [*MAVEN, *select_projects([module]), *options, "compile", "surefire:test"]


def create_python_command(*arguments: str) -> list[str]:
    return ["env", "--chdir=verification", "python3", "-m", *arguments]


def create_stage(name: str, linted_modules: Sequence[str], archive: str, machine_slot_count: int) -> Stage:
    demand = DEMANDS.get(name, Demand())
    job_count = demand.get_job_count(machine_slot_count)
    match name:
        case "format":
            command = [*MAVEN, *select_projects(linted_modules), "spotless:check"]
        case "lint":
            command = ["scripts/lint", CONCURRENT_DOWNLOAD_OPTION, f"--threads={job_count}", *select_projects(linted_modules)]
        case "archive":
            command = ["scripts/test-package", archive]
        case "client-artifact":
            command = ["scripts/test-client"]
        case "regressions":
            launcher = "../cli/target/shardfence/bin/shardfence"
            command = create_python_command("regressions", f"--shardfence={launcher}", f"--jobs={job_count}")
        case "python":
            command = ["scripts/test-python"]
        case _:
            command = create_module_command(name, job_count)
    is_background = name.startswith("core/") or name in {"format", "lint", "verification/simulator", "verification/model"}
    return Stage(name, command, demand.get_slot_count(machine_slot_count), is_background)
