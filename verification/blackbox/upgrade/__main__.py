"""Records a rolling upgrade under the workloads of the black-box check, and checks the record."""

import argparse
import shutil
import signal
import sys
import tempfile
import traceback
from contextlib import ExitStack
from pathlib import Path

from blackbox.checks.commands import get_audit_entries
from blackbox.clients.cli import Cli
from blackbox.faults.injector import Injector
from blackbox.faults.local_cluster import LocalCluster
from blackbox.faults.scenarios import DEFAULT_CHUNK_COUNT
from blackbox.record import Record, save_record
from blackbox.report import print_report
from blackbox.session import Session
from blackbox.upgrade.backups import UpgradeRecorder
from blackbox.upgrade.procedure import SERVERS, UpgradeProcedure


def remove_null_fields(value: object) -> None:
    """A release may add fields to the JSON. They are null in an outcome that is the same for both releases."""
    if isinstance(value, dict):
        for key in [key for key, member in value.items() if member is None]:
            del value[key]
        value = list(value.values())
    if isinstance(value, list):
        for member in value:
            remove_null_fields(member)


def record_upgrade(arguments: argparse.Namespace, directory: Path) -> Record:
    old_cli, new_cli = Cli(arguments.old_launcher), Cli(arguments.new_launcher)
    with ExitStack() as cleanup:
        cluster = LocalCluster(old_cli, directory / "cluster", DEFAULT_CHUNK_COUNT, len(SERVERS))
        cleanup.callback(cluster.close)
        for node in cluster.file.nodes:
            cluster.start_node(node, bootstrap=node.role == "coordinator")
        session = Session(old_cli, cluster.file, arguments.seed, directory)
        injector = Injector(session, cluster)
        injector.wait_until("the first start", injector.is_healthy)
        recorder = UpgradeRecorder(session, old_cli, new_cli)
        procedure = UpgradeProcedure(injector, recorder)

        def run_steps() -> None:
            """Exits at a failure, after which each of the recorder's final steps could wait for minutes."""
            try:
                procedure.run_steps(arguments.old_class_path)
            except Exception as error:
                traceback.print_exc(limit=-5)
                raise SystemExit(f"FAILED upgrade: {str(error)[:300]}\nThe logs are in {directory}.") from error

        recorder.record_run(run_steps)
        injector.check_node_logs()
    remove_null_fields([attempt.outcome for attempt in session.record.attempts])
    remove_null_fields([entry["outcome"] for entry in get_audit_entries(session.record)])
    return session.record


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m blackbox.upgrade", description=__doc__)
    parser.add_argument("old_launcher", type=Path)
    parser.add_argument("new_launcher", type=Path)
    parser.add_argument("old_class_path", help="the old release's Java client and its dependencies")
    parser.add_argument("--seed", type=int, default=1, help="of the workloads and faults (default: 1)")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Runs the cleanup that ends the nodes.
    directory = Path(tempfile.mkdtemp(prefix="shardfence-upgrade-"))
    record = record_upgrade(arguments, directory)
    if not print_report(record, f"upgrade, seed {arguments.seed}"):
        save_record(record, directory / "record.jsonl.gz")
        print(f"The record, the backups and the logs are in {directory}.")
        return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
