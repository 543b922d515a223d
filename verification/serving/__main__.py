"""Measures durable SETs and GETs over RESP in Shardfence, Valkey and Kvrocks, in turn, and checks every answer.

It needs gcc, the OpenSSL headers, taskset, micromamba for the peers, and by default 32 cores. It exits with 1 if any
answer was wrong or an error.
"""

import argparse
import dataclasses
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
from collections import Counter
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

from serving.stores import PEER_PACKAGES, Setup, Store, start_peer, start_shardfence

OWN_LAUNCHER = Path(__file__).resolve().parents[2] / "shardfence"
GENERATOR_SOURCE = Path(__file__).with_name("generator.c")
MAX_GENERATOR_LOAD = 0.85


@dataclass(frozen=True)
class Case:
    """64 connections each send `depth` commands at a time, at a total `rate` or else as fast as they are answered."""

    order: str
    depth: int
    read_percent: int
    rate: int = 0


CASES = {
    "get": Case("uniform", 16, 100),
    "get-skewed": Case("zipf", 16, 100),
    "get-single": Case("uniform", 1, 100),
    "get-paced": Case("uniform", 1, 100, 20_000),
    "mixed": Case("zipf", 16, 90),
    "set": Case("uniform", 16, 0),
    "set-deep": Case("uniform", 128, 0),
    "set-single": Case("uniform", 1, 0),
    "set-paced": Case("uniform", 1, 0, 5_000),
}
WRITE_ALL = Case("sequential", 32, 0)
READ_ALL = Case("sequential", 32, 100)


@dataclass(frozen=True)
class Result:
    operation_count: int
    elapsed_s: float
    error_count: int
    wrong_count: int
    p50_us: int
    p99_us: int
    generator_load: float
    cpu_s_by_thread: dict[str, float]
    """Of all servers, by the threads' names without their numbers."""
    busiest_thread: tuple[str, float]

    def format_cell(self, case: Case) -> str:
        if case.rate:
            return f"{self.p50_us / 1000:.2f}/{self.p99_us / 1000:.2f}ms"
        cpu_us = 1e6 * sum(self.cpu_s_by_thread.values()) / max(1, self.operation_count)
        limit_note = "(generator)" if self.generator_load > MAX_GENERATOR_LOAD else ""
        return f"{self.operation_count / self.elapsed_s / 1000:.0f}k@{cpu_us:.1f}us{limit_note}"

    def format_threads(self) -> str:
        cores = {name: cpu_s / self.elapsed_s for name, cpu_s in Counter(self.cpu_s_by_thread).most_common(6)}
        name, cpu_s = self.busiest_thread
        totals = ", ".join(f"{name} {count:.2f}" for name, count in cores.items() if count >= 0.1)
        return f"p50/p99 {self.p50_us}/{self.p99_us} us; cores: {totals}; busiest: {name} {cpu_s / self.elapsed_s:.0%}"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/measure-serving", description=__doc__)
    default_stores = [f"{name}:{count}" for count in (1, 3) for name in ("shardfence", *PEER_PACKAGES)]
    parser.add_argument("stores", nargs="*", default=default_stores, metavar="NAME:REPLICAS", help="default: all six")
    parser.add_argument("--cases", type=lambda text: text.split(","), default=list(CASES), help=",".join(CASES))
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--duration", type=float, default=20, help="the measured seconds of each case")
    parser.add_argument("--warmup", type=float, default=5, help="the unmeasured seconds before each case")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--value-bytes", type=int, default=256)
    parser.add_argument("--memory-mib", type=int, default=4096, help="Shardfence's storage_memory_mib")
    parser.add_argument("--tls", action="store_true", help="for Shardfence only")
    parser.add_argument("--launcher", type=Path, default=OWN_LAUNCHER, help="any build from 0.6.2 on")
    parser.add_argument("--node-options", default="", help="JVM options for Shardfence's servers")
    parser.add_argument("--server-cpus", nargs=3, default=["0-7", "8-15", "16-23"], help="one list for each replica")
    parser.add_argument("--generator-cpus", default="24-31")
    parser.add_argument("--generator-threads", type=int, default=8, choices=range(1, 65), metavar="COUNT")
    parser.add_argument("--explain", action="store_true", help="print the latency and the busy threads of each case")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="for the data and the peers' programs")
    parser.add_argument("--base-port", type=int, default=27000, help="the first of 12")
    parser.add_argument("--output", type=Path, help="a file to which all figures are appended as JSON lines")
    options = parser.parse_args()
    for store in options.stores:
        if not re.fullmatch(f"(shardfence|{'|'.join(PEER_PACKAGES)}):[13]", store):
            parser.error(f"store {store!r} is not one of {', '.join(default_stores)}")
    if unknown_cases := set(options.cases) - set(CASES):
        parser.error(f"--cases has {', '.join(sorted(unknown_cases))}, but the cases are {', '.join(CASES)}")
    if options.rows < 64 or not 8 <= options.value_bytes <= 1 << 20:
        parser.error("--rows must be at least 64, and --value-bytes from 8 to 1048576")
    return options


def read_thread_cpu_s(pids: list[int]) -> dict[tuple[str, str], float]:
    """By thread id and name. It leaves out child processes, such as that of Valkey's AOF rewrite."""
    times = {}
    for path in (path for pid in pids for path in Path(f"/proc/{pid}/task").iterdir()):
        try:
            name, _, fields = (path / "stat").read_text().partition("(")[2].rpartition(")")
        except OSError:
            continue
        times[path.name, name.rstrip("0123456789-_#")] = sum(map(int, fields.split()[11:13])) / os.sysconf("SC_CLK_TCK")
    return times


def run_case(generator: subprocess.Popen[str], store: Store, case: Case, options: argparse.Namespace) -> Result:
    assert generator.stdin and generator.stdout
    print(*dataclasses.astuple(case), options.warmup, options.duration, file=generator.stdin, flush=True)
    generator.stdout.readline()
    start_times = read_thread_cpu_s(store.server_pids)
    line = generator.stdout.readline()
    if not line:
        raise RuntimeError(f"the generator exited with {generator.wait()} during {case}")
    times = {key: cpu_s - start_times.get(key, 0) for key, cpu_s in read_thread_cpu_s(store.server_pids).items()}
    by_name: dict[str, float] = {}
    for (_, name), cpu_s in times.items():
        by_name[name] = by_name.get(name, 0) + cpu_s
    busiest = max(times, key=times.__getitem__)
    return Result(**json.loads(line), cpu_s_by_thread=by_name, busiest_thread=(busiest[1], times[busiest]))


def run_cases(store: Store, program: Path, options: argparse.Namespace) -> list[tuple[str, Result]]:
    """It writes and reads every row first, which fills the caches, and reads every row again at the end."""
    sizes = [options.rows, options.value_bytes, options.generator_threads, store.load_mset_count]
    arguments = [",".join(map(str, store.ports)), *map(str, sizes), store.wait_command, *filter(None, [store.password])]
    command = ["taskset", "-c", options.generator_cpus, str(program), *arguments]
    cases = [("load", WRITE_ALL), ("first-read", READ_ALL), *((name, CASES[name]) for name in options.cases)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as generator:
        return [(name, run_case(generator, store, case, options)) for name, case in [*cases, ("last-read", READ_ALL)]]


def measure_store(label: str, program: Path, options: argparse.Namespace) -> list[tuple[str, Result]]:
    name, _, replica_count = label.partition(":")
    with tempfile.TemporaryDirectory(prefix="serving-", dir=options.directory) as directory:
        setup = Setup(
            Path(directory).resolve(),
            options.directory / "serving-peers",
            options.base_port,
            options.server_cpus,
            options.generator_cpus,
            options.launcher.resolve(),
            options.node_options,
            options.tls,
            options.memory_mib,
        )
        with closing(Store(setup)) as store:
            if name == "shardfence":
                start_shardfence(store, int(replica_count))
            else:
                start_peer(store, name, int(replica_count))
            return run_cases(store, program, options)


def report_results(label: str, results: list[tuple[str, Result]], options: argparse.Namespace) -> bool:
    """Returns whether every answer was right."""
    wrong_count = sum(result.wrong_count for _, result in results)
    error_count = sum(result.error_count for _, result in results)
    cells = [f"{name}={result.format_cell(CASES[name])}" for name, result in results if name in CASES]
    print(label, *cells, f"wrong={wrong_count} errors={error_count}", flush=True)
    for name, result in results:
        if options.explain and name in CASES:
            print(f"  {name}: {result.format_threads()}", flush=True)
        if options.output:
            with options.output.open("a") as file:
                print(json.dumps({"store": label, "case": name, **dataclasses.asdict(result)}), file=file)
    return wrong_count + error_count == 0


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    if any(label.startswith("shardfence") for label in options.stores):
        # The first command builds a checkout, and creates the class archive.
        subprocess.run([options.launcher.resolve(), "--version"], check=True, stdout=subprocess.DEVNULL)
    with tempfile.TemporaryDirectory(prefix="serving-", dir=options.directory) as directory:
        program = Path(directory) / "generator"
        libraries = ["-lpthread", "-lm", "-lssl", "-lcrypto"]
        subprocess.run(["gcc", "-O2", "-Wall", GENERATOR_SOURCE, "-o", program, *libraries], check=True)
        verdicts = [
            report_results(label, measure_store(label, program, options), options)
            for _ in range(options.rounds)
            for label in options.stores
        ]
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
