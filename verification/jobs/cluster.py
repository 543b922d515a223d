"""One coordinator and six servers on this machine, and the Java client that loads and checks them."""

import json
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from subprocess import PIPE
from typing import Any

from blackbox.clients.cluster_file import ClusterFile
from blackbox.clients.http_api import HttpApi
from blackbox.record import Json

SERVER_COUNT = 6
WAIT_TIMEOUT_S = 600
EXPORT_COUNT = 10


def wait_until(condition: Callable[[], object]) -> None:
    deadline_s = time.monotonic() + WAIT_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"a condition did not hold within {WAIT_TIMEOUT_S} s")
        time.sleep(0.05)


def wait_for_exports(exports: list[subprocess.Popen[bytes]]) -> None:
    for export in exports:
        error_output = export.communicate()[1]
        if export.returncode != 0:
            raise RuntimeError(f"{export.args!r} exited {export.returncode}: {error_output!r}")


@dataclass(frozen=True)
class Build:
    launcher: Path
    driver_jar: Path
    """The jar of this checkout with JobsDriver. It precedes the build's own libraries on the class path."""
    streams_exports: bool
    """Whether its `export` takes `--output -`."""

    def run_command(self, *arguments: object) -> Any:
        command = [self.launcher, *map(str, arguments), "--json"]
        process = subprocess.run(command, check=False, capture_output=True, text=True)
        if process.returncode != 0:
            raise RuntimeError(f"{command} exited {process.returncode}: {process.stdout}{process.stderr}")
        return json.loads(process.stdout)

    def create_driver_command(self, *arguments: object) -> list[str]:
        class_path = f"{self.driver_jar}:{find_library_directory(self.launcher)}/*"
        options = ["-Xmx1g", "-XX:+UseZGC", "-Dlog4j2.level=error", "-cp", class_path]
        return ["java", *options, "io.shardfence.bench.jobs.JobsDriver", *map(str, arguments)]

    def run_driver(self, *arguments: object, **options: Any) -> Any:
        process = subprocess.run(self.create_driver_command(*arguments), check=True, stdout=subprocess.PIPE, **options)
        return json.loads(process.stdout.splitlines()[-1])


def find_library_directory(launcher: Path) -> Path:
    """`launcher` is that of a checkout that has been built, or `bin/shardfence` of a package."""
    if launcher.parent.name == "bin":
        return launcher.parent.parent / "lib"
    return max(launcher.parent.glob(".build/*/lib"), key=lambda path: path.stat().st_mtime)


class Cluster:
    def __init__(self, build: Build, directory: Path) -> None:
        self.build = build
        self.file = ClusterFile(directory / "cluster.yaml")
        self.http = HttpApi(self.file)
        self.pids: dict[str, int] = {
            node["name"]: node["pid"] for node in build.run_command("local", "nodes", "--dir", directory)
        }

    def run_command(self, *arguments: object) -> Any:
        return self.build.run_command(*arguments, "--cluster", self.file.path)

    def get_json(self, path: str) -> Json:
        if ended_names := [name for name, pid in self.pids.items() if not Path(f"/proc/{pid}").exists()]:
            raise RuntimeError(f"the processes of {ended_names} have ended")
        code, reply = self.http.send_request(self.file.get_nodes("coordinator")[0], path, timeout_s=30)
        if code != 200 or reply is None:
            raise RuntimeError(f"GET {path} returned {code}: {reply}")
        return reply

    def count_mismatches(self, row_count: int, changes: list[str]) -> int:
        """Compares every row with the expected one. Several exports of disjoint ranges feed one check."""
        bounds = [f"{100 * index // EXPORT_COUNT}%" for index in range(EXPORT_COUNT + 1)]
        prefix = [str(self.build.launcher), "export", "--cluster", str(self.file.path), "--range"]
        commands = [[*prefix, f"{start}..{end}", "--output"] for start, end in pairwise(bounds)]
        check = self.check_streams if self.build.streams_exports else self.check_files
        return check(commands, row_count, changes)

    def check_files(self, commands: list[list[str]], row_count: int, changes: list[str]) -> int:
        with tempfile.TemporaryDirectory(dir=self.file.path.parent) as directory:
            paths = [f"{directory}/{index}.jsonl" for index in range(len(commands))]
            exports = [
                subprocess.Popen([*command, path], stdout=subprocess.DEVNULL, stderr=PIPE)
                for command, path in zip(commands, paths, strict=True)
            ]
            wait_for_exports(exports)
            return int(self.build.run_driver("check", row_count, ",".join(paths), *changes))

    def check_streams(self, commands: list[list[str]], row_count: int, changes: list[str]) -> int:
        with ExitStack() as stack:
            exports = [
                stack.enter_context(subprocess.Popen([*command, "-"], stdout=PIPE, stderr=PIPE)) for command in commands
            ]
            descriptors = [export.stdout.fileno() for export in exports if export.stdout]
            paths = ",".join(f"/dev/fd/{descriptor}" for descriptor in descriptors)
            mismatch_count = self.build.run_driver("check", row_count, paths, *changes, pass_fds=descriptors)
            wait_for_exports(exports)
        return int(mismatch_count)

    def save_copy(self, target: Path) -> None:
        """Shuts the nodes down, and copies their directory."""
        self.build.run_command("local", "down", "--dir", self.file.path.parent)
        shutil.copytree(self.file.path.parent, target)


@contextmanager
def start_cluster(build: Build, directory: Path, tls: bool, *options: object) -> Iterator[Cluster]:
    """Restarts the cluster in `directory` if there is one, and deletes `directory` at the end of the block."""
    start_arguments = ["local", "up", "--dir", directory, "--coordinators", 1, "--servers", SERVER_COUNT, *options]
    with ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, directory, ignore_errors=True)
        cleanup.callback(build.run_command, "local", "down", "--dir", directory)
        is_new = not directory.exists()
        build.run_command(*start_arguments)
        if tls and is_new:
            # `local up` creates no credentials, and `init` starts no nodes.
            build.run_command("local", "down", "--dir", directory)
            build.run_command("init", "--dir", directory / "init", "--hosts", "127.0.0.1", "--replicas", 1)
            with (directory / "cluster.yaml").open("a") as file:
                file.write("credentials_directory: init/credentials\n")
            build.run_command(*start_arguments)
        yield Cluster(build, directory)
