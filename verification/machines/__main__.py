"""Runs the main job on separate machines, stage by stage, and shows where its time goes.

Run each stage other than `prepare` and `report` on all machines at once. A machine that has no part in it exits with 0.
"""

import argparse
import dataclasses
import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import threading
import time
from argparse import Namespace
from collections.abc import Callable
from pathlib import Path

from machines import comparison, cuts, faults, limits, load, store
from machines.machine import KEY_FILE_NAME, LAYOUT_FILE_NAME, Layout, Machine, sleep_until
from machines.phases import PHASES, Operator
from machines.report import print_report
from machines.sampler import run_sampler

OWN_LAUNCHER = Path(__file__).resolve().parents[2] / "shardfence"
ALL_ROLES = ("coordinator", "server", "loader", "store", "operator")
SHARDS_PER_SERVER = 10


def prepare_setup(options: Namespace) -> None:
    """Writes the cluster file, the credentials and the roles into --setup. Copy that directory to every machine."""
    shard_count = SHARDS_PER_SERVER * len(options.servers)
    initial_shard_count = options.initial_shards or shard_count // 4
    command = [options.launcher, "init", "--dir", options.setup, "--hosts", ",".join(options.servers), "--stopped"]
    command += ["--coordinator-hosts", ",".join(options.coordinators), "--base-port", options.base_port]
    command += ["--shards", shard_count, "--chunks", options.chunks]
    if options.initial_weight:
        weights = [options.initial_weight if shard < initial_shard_count else 1 for shard in range(shard_count)]
        command += ["--initial-weights", ",".join(map(str, weights))]
    else:
        command += ["--initial-shards", initial_shard_count]
    subprocess.run([*map(str, command), "--data-root", options.data_root], check=True, stdout=subprocess.DEVNULL)
    layout = Layout(options.operator, options.loaders, options.stores, options.base_port, initial_shard_count)
    (options.setup / LAYOUT_FILE_NAME).write_text(json.dumps(dataclasses.asdict(layout)))
    (options.setup / KEY_FILE_NAME).write_bytes(os.urandom(32))


def start_machine(machine: Machine, options: Namespace) -> None:
    """Starts the sampler, the repository and the nodes that are not running: a new cluster, or after a power cut the one on the disks."""
    if not machine.find_pid("sample"):
        machine.record_event("machine", role=machine.role, name=machine.node.name if machine.node else machine.host, host=machine.host)
        machine.start_stage("sample")
        if machine.role == "store":
            store.start_store(machine, options.weed)
    if machine.node and machine.node.name not in options.without and not machine.find_pid("node"):
        is_bootstrap = machine.role == "coordinator" and not machine.node.data_directory.exists()
        machine.record_event("start")
        machine.start_node(*(["--bootstrap"] if is_bootstrap else []))


def sample_machine(machine: Machine, _: Namespace) -> None:
    """Samples in the foreground. `start` runs it."""
    for service in limits.run_sink, store.run_forwarder:
        threading.Thread(target=service, args=[machine], daemon=True).start()
    run_sampler(machine)


def measure_limits(machine: Machine, options: Namespace) -> None:
    """Measures the disks and links of the servers and stores, all at once."""
    limits.measure_limits(machine, options.start_at)


def preload_rows(machine: Machine, options: Namespace) -> None:
    """Writes the rows that the cluster lacks, and reads --verify-percent of all."""
    load.start_loader(machine, options, 0)
    print(json.dumps(load.finish_loader(machine)))


def start_load(machine: Machine, options: Namespace) -> None:
    """Writes the full chunks, and returns once the users' load has begun. It runs until `check`."""
    if machine.role == "operator":
        machine.start_stage("insert")
        return
    machine.record_event("load", protocol=options.protocol)
    load.wait_for_load(machine, load.start_loader(machine, options, options.write_rate, options.full_chunks))


def insert_rows(machine: Machine, _: Namespace) -> None:
    """Records the history for `cuts` in the foreground. `load` runs it."""
    cuts.run_writers(machine)


def check_load(machine: Machine, _: Namespace) -> None:
    """Ends the load, reads back every key that it has used, and checks each loader's history."""
    if machine.role == "operator":
        machine.end_process("insert")
    else:
        print(json.dumps(load.finish_loader(machine)))


def check_cuts(machine: Machine, _: Namespace) -> None:
    """After `check`, exits with 1 unless each backup under load is one instant. None of them must have been pruned."""
    results = cuts.check_backups(machine)
    for result in results:
        machine.record_event("cut", **result)
        print(json.dumps(result))
    sys.exit(not results or not all(result["passed"] for result in results))


def record_source_rows(machine: Machine, _: Namespace) -> None:
    """Saves a digest of every row. Run it after `check`, and take the last backup then."""
    digests = comparison.read_digests(machine)
    (machine.directory / comparison.DIGESTS_FILE_NAME).write_bytes(b"\n".join(digests))
    print(f"{len(digests)} rows")


def compare_rows(machine: Machine, _: Namespace) -> None:
    """Exits with 1 unless the cluster has exactly the rows that `digest` saw."""
    expected = (machine.directory / comparison.DIGESTS_FILE_NAME).read_bytes().splitlines()
    result = comparison.compare_digests(expected, comparison.read_digests(machine))
    machine.record_event("comparison", **result)
    print(json.dumps(result))
    sys.exit(not result["passed"])


def run_phases(machine: Machine, options: Namespace) -> None:
    """Runs phases on the operator's machine, in order. Exits with 1 if one has failed."""
    operator = Operator(machine, options.duration, options.timeout, options.range)
    has_failed = False
    for name in options.names:
        result = operator.run_phase(name)
        print(f"{name}: {result.pop('end') - result.pop('start'):.1f} s {json.dumps(result)[:1500]}", flush=True)
        has_failed |= "error" in result
    sys.exit(has_failed)


def set_faults(machine: Machine, options: Namespace) -> None:
    """From now on, injects a fault into the coordinators' leader every 3 s. The kinds take turns every 15 s."""
    machine.end_process("inject", signal.SIGTERM)
    if options.kinds != ["none"]:
        machine.start_stage("inject", *options.kinds)


def inject_faults(machine: Machine, options: Namespace) -> None:
    """Injects faults in the foreground. `faults` runs it."""
    faults.run_faults(machine, options.kinds)


def silence_server(machine: Machine, options: Namespace) -> None:
    """Pauses the first server for good, without closing its connections."""
    if machine.node == machine.cluster.get_nodes("server")[0]:
        sleep_until(options.start_at)
        machine.record_event("fault", kind="silence")
        machine.send_signal("node", signal.SIGSTOP)


def erase_node(machine: Machine, _: Namespace) -> None:
    """Kills the nodes and deletes their data, so that `start` creates an empty cluster for a restore."""
    assert machine.node
    machine.end_process("node")
    shutil.rmtree(machine.node.data_directory)


def stop_machine(machine: Machine, _: Namespace) -> None:
    """Kills every process that the stages have started."""
    for path in sorted(machine.directory.glob("*.pid")):
        machine.end_process(path.stem)


def collect_results(machine: Machine, options: Namespace) -> None:
    """Packs the results so far into OUTPUT/HOST.tar.xz."""
    with tarfile.open(options.output / f"{machine.name}.tar.xz", "w:xz", preset=6) as archive:
        archive.add(machine.results_directory, machine.name)


def parse_options() -> Namespace:
    def parse_path(text: str) -> Path:
        return Path(text).absolute()

    parser = argparse.ArgumentParser(prog="scripts/measure-machines", description=__doc__)
    parser.add_argument("--launcher", type=parse_path, default=OWN_LAUNCHER, help="runs the nodes and the commands")
    parser.add_argument("--bench-launcher", type=parse_path, help="runs the load, if --launcher is an older release")
    parser.add_argument("--setup", type=parse_path, default="setup", help="the directory that `prepare` writes")
    parser.add_argument("--host", help="this machine, as named to `prepare`; if it has several servers, the name of one")
    parser.add_argument("--directory", type=parse_path, default="measurement", help="for this machine's results")
    stages = parser.add_subparsers(dest="stage", required=True)

    def add_stage(name: str, function: Callable[..., None], *roles: str) -> argparse.ArgumentParser:
        stage = stages.add_parser(name, help=function.__doc__, description=function.__doc__)
        stage.set_defaults(function=function, roles=roles)
        return stage

    stage = add_stage("prepare", prepare_setup)
    for name in "servers", "coordinators", "loaders", "stores":
        stage.add_argument(f"--{name}", nargs="+", required=True, metavar="HOST[@ZONE]" if name in ("servers", "coordinators") else "HOST")
    stage.add_argument("--operator", required=True, metavar="HOST")
    stage.add_argument("--data-root", required=True)
    stage.add_argument("--chunks", type=int, required=True)
    stage.add_argument("--initial-shards", type=int, help="the shards on which the chunks begin; by default a quarter")
    stage.add_argument("--initial-weight", type=int, help="all shards begin with chunks, and the initial ones with this many times more")
    stage.add_argument("--base-port", type=int, default=7400, help="the first of 120")
    stage = add_stage("start", start_machine, *ALL_ROLES)
    stage.add_argument("--weed", default="weed", help="the SeaweedFS program")
    stage.add_argument("--without", nargs="+", default=[], metavar="NODE", help="nodes that stay down")
    add_stage("sample", sample_machine, *ALL_ROLES)
    for stage in add_stage("limits", measure_limits, "server", "store"), add_stage("silence", silence_server, "server"):
        stage.add_argument("--start-at", type=float, default=time.time(), metavar="UNIX_SECONDS")
    for stage in add_stage("preload", preload_rows, "loader"), add_stage("load", start_load, "loader", "operator"):
        stage.add_argument("--rows-mib", type=int, required=True, help="with 0, the load begins at once on new keys")
        stage.add_argument("--value-bytes", type=int, default=1024)
        stage.add_argument("--verify-percent", type=int, default=0, help="of the rows that the load has not used")
        stage.add_argument("--protocol", choices=["java", "resp"], default="java")
        stage.add_argument("--insert-fraction", type=float, default=0.5)
    stage.add_argument("--write-rate", type=int, default=60_000, help="of all loaders")
    stage.add_argument("--full-chunks", type=int, default=0, help=f"about this many chunks get {load.FULL_CHUNK_MIB} MiB of further rows")
    add_stage("insert", insert_rows, "operator")
    add_stage("check", check_load, "loader", "operator")
    add_stage("cuts", check_cuts, "operator")
    add_stage("digest", record_source_rows, "loader")
    add_stage("compare", compare_rows, "loader")
    stage = add_stage("phases", run_phases, "operator")
    stage.add_argument("names", nargs="+", choices=PHASES)
    stage.add_argument("--duration", type=int, default=20, help="the seconds of `stopped`, `stops`, `aborts`, `drains` and `schedule`")
    stage.add_argument("--range", default="0%..100%", help="the positions that a reshard moves")
    stage.add_argument("--timeout", type=int, default=300, help="the seconds after which another phase fails")
    for stage in add_stage("faults", set_faults, "coordinator"), add_stage("inject", inject_faults, "coordinator"):
        stage.add_argument("kinds", nargs="+", choices=faults.FAULT_KINDS)
    add_stage("erase", erase_node, "coordinator", "server")
    add_stage("stop", stop_machine, *ALL_ROLES)
    add_stage("collect", collect_results, *ALL_ROLES).add_argument("output", type=parse_path)
    add_stage("report", print_report).add_argument("archives", nargs="+", type=Path, help="those of `collect`")
    options = parser.parse_args()
    if options.roles and not options.host:
        parser.error(f"the stage {options.stage} needs --host")
    return options


def main() -> None:
    options = parse_options()
    if not options.roles:
        options.function(options)
        return
    machine = Machine(options.launcher, options.bench_launcher or options.launcher, options.setup, options.host, options.directory)
    if machine.role in options.roles:
        options.function(machine, options)


if __name__ == "__main__":
    main()
