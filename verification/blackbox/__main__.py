"""Records what clients see while nodes fail, and checks the record against the documented promises."""

import argparse
import shutil
import signal
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from blackbox.clients.cli import Cli
from blackbox.clients.cluster_file import ClusterFile
from blackbox.faults.injector import Injector
from blackbox.faults.local_cluster import LocalCluster
from blackbox.faults.scenarios import (
    BULK_SCENARIOS,
    DEFAULT_CHUNK_COUNT,
    DENSE_CHUNK_COUNT,
    DENSE_ROW_BYTES,
    SCENARIOS,
    SERVER_COUNTS,
)
from blackbox.record import Record, load_record, save_record
from blackbox.recorder import Recorder
from blackbox.report import print_report
from blackbox.session import Session
from blackbox.workloads.refusals import probe_refusals


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m blackbox", description=__doc__)
    mode = parser.add_mutually_exclusive_group(required=True)
    mode.add_argument("--scenario", choices=SCENARIOS, help="start a local cluster and inject these faults")
    mode.add_argument("--cluster", type=Path, metavar="FILE", help="use a running cluster, and inject only step-downs")
    mode.add_argument("--check", type=Path, metavar="RECORD", help="check a saved record again")
    parser.add_argument("--duration", type=float, default=60, metavar="SECONDS", help="with --cluster (default: 60)")
    parser.add_argument("--seed", type=int, default=1, help="of the workloads and faults (default: 1)")
    parser.add_argument("--clients", type=int, default=16, help="concurrent data clients (default: 16)")
    parser.add_argument(
        "--bulk-rate",
        type=float,
        default=16,
        metavar="MIB_PER_S",
        help="of large writes, with --cluster and in the scenario bulk; 0 turns them off (default: 16)",
    )
    parser.add_argument(
        "--shardfence",
        type=Path,
        default=Path(__file__).parents[2] / "shardfence",
        metavar="PATH",
        help="the launcher",
    )
    parser.add_argument("--record", type=Path, metavar="FILE", help="save the record here, even if the run passes")
    parser.add_argument("--dense-mib", type=int, default=0, help="rows to load first, with --cluster (default: 0)")
    parser.add_argument("--repository", help="a new backup repository that every server reaches; --cluster requires it")
    arguments = parser.parse_args()
    if arguments.cluster and not arguments.repository:
        parser.error("--cluster requires --repository")
    return arguments


def record_scenario(arguments: argparse.Namespace, cli: Cli, directory: Path) -> Record:
    with ExitStack() as cleanup:
        dense_row_bytes = DENSE_ROW_BYTES.get(arguments.scenario, 0)
        chunk_count = DENSE_CHUNK_COUNT if dense_row_bytes else DEFAULT_CHUNK_COUNT
        cluster = LocalCluster(cli, directory / "cluster", chunk_count, SERVER_COUNTS.get(arguments.scenario, 3))
        cleanup.callback(cluster.close)
        for node in cluster.file.nodes:
            cluster.start_node(node, bootstrap=node.role == "coordinator")
        session = Session(cli, cluster.file, arguments.seed, directory)
        injector = Injector(session, cluster)
        injector.wait_until("the first start", injector.is_healthy)
        probe_refusals(session)

        def inject_faults() -> None:
            injector.wait_for_traffic()
            SCENARIOS[arguments.scenario](injector, cleanup)
            cluster.require_running()

        bulk_rate_mib_s = arguments.bulk_rate if arguments.scenario in BULK_SCENARIOS else 0
        repository = arguments.repository or str(directory / "repository")
        Recorder(session, arguments.clients, bulk_rate_mib_s, dense_row_bytes, repository).record_run(inject_faults)
        injector.check_node_logs()
        return session.record


def record_running_cluster(arguments: argparse.Namespace, cli: Cli, directory: Path) -> Record:
    session = Session(cli, ClusterFile(arguments.cluster.resolve()), arguments.seed, directory)
    session.faults_end_s += arguments.duration
    recorder = Recorder(
        session, arguments.clients, arguments.bulk_rate, arguments.dense_mib << 20, arguments.repository
    )
    recorder.record_run(lambda: time.sleep(arguments.duration))
    return session.record


def main() -> int:
    arguments = parse_arguments()
    if arguments.check:
        return 0 if print_report(load_record(arguments.check), str(arguments.check)) else 1
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Runs the cleanup that ends the nodes.
    directory = Path(tempfile.mkdtemp(prefix="shardfence-blackbox-"))
    record_run = record_scenario if arguments.scenario else record_running_cluster
    record = record_run(arguments, Cli(arguments.shardfence.resolve()), directory)
    record_path = arguments.record or directory / "record.jsonl.gz"
    save_record(record, record_path)
    if not print_report(record, f"{arguments.scenario or 'running cluster'}, seed {arguments.seed}"):
        print(f"The record is {record_path}. Backups and node logs are in {directory}.")
        return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
