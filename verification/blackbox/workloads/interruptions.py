"""Interrupts a backup and a restore. Both need enough rows to be still running when the signal arrives."""

import os
import shutil
import signal
import time
from pathlib import Path
from typing import Any

from blackbox.clients.cli import PROCESS_TIMEOUT_S
from blackbox.clients.cluster_file import ClusterFile
from blackbox.clients.http_api import HttpApi
from blackbox.clients.resp import RespConnection
from blackbox.session import Session
from blackbox.workloads.backups import BackupOperator

POLL_INTERVAL_S = 0.002
RESTORE_SHAPE = "--coordinators 1 --servers 3 --shards 5 --chunks 301".split()


def interrupt_backup(session: Session) -> None:
    """Sends SIGTERM when the first file appears. If the backup finishes first, it must be complete."""
    directory, hold = session.directory / "interrupted-backup", f"{session.prefix}-interrupted"
    arguments = "--output", directory, "--hold", hold, "--cluster", session.cluster.path
    with session.cli.start_command("backup", *arguments) as process:
        while process.poll() is None and not any(directory.glob("*")):
            time.sleep(POLL_INTERVAL_S)
        process.terminate()
        process.wait(PROCESS_TIMEOUT_S)
    is_complete = session.cli.run_command("verify", directory).exit_code == 0
    files = [] if is_complete else [path.name for path in directory.glob("*")]
    holds = [each for each in session.run_query("/v1/status")["holds"] if each["name"] == hold]
    print(f"interrupted backup: exit code {process.returncode}, complete: {is_complete}")
    session.record.add_expectation("interruption", "files and holds after SIGTERM of backup", files + holds, [])


def interrupt_restore(backups: BackupOperator) -> None:
    session, target = backups.session, backups.session.directory / "resumed"
    session.cli.require_success("local", "up", "--dir", target, *RESTORE_SHAPE)
    try:
        resume_restore(backups, target)
    finally:
        session.cli.require_success("local", "down", "--dir", target)
    shutil.rmtree(target)


def kill_nodes(session: Session, target: Path, process_ids: list[int]) -> None:
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    session.wait_until("killed nodes to exit", lambda: set(process_ids).isdisjoint(get_server_ids(session, target)))


def get_server_ids(session: Session, target: Path) -> list[int]:
    nodes: Any = session.cli.require_success("local", "nodes", "--dir", target).reply
    return [node["pid"] for node in nodes if node["role"] == "server" and node["pid"]]


def get_byte_count(cluster: ClusterFile) -> int:
    """Uses HTTP, because a restore can load most of its rows while the command line starts."""
    code, reply = HttpApi(cluster).send_request(cluster.get_nodes("coordinator")[0], "/v1/shards")
    return sum(shard["byte_count"] for shard in reply["shards"]) if code == 200 and reply else 0


def check_partial_cluster(session: Session, cluster: ClusterFile, backed_up_keys: list[str]) -> None:
    """No backed-up row reads as missing, and no backup succeeds unless the restore had finished before the kill."""
    connection = RespConnection(cluster, cluster.get_nodes("server")[0])
    missing_keys = [key for key in backed_up_keys if connection.execute_command("EXISTS", key) == 0]
    connection.close()
    session.record.add_expectation("interruption", "keys that read as missing during a restore", missing_keys, [])
    status: Any = session.cli.require_success("status", "--cluster", cluster.path).reply
    print(f"interrupted restore: {status['restore']['state']}, with {get_byte_count(cluster)} bytes")
    if status["restore"]["state"] == "unfinished":
        result = session.cli.run_command("backup", "--output", session.directory / "partial", "--cluster", cluster.path)
        session.record.add_expectation("interruption", f"exit code of backup: {result}", result.exit_code, 3)


def resume_restore(backups: BackupOperator, target: Path) -> None:
    """Kills the restore and one server at the first row, resumes, kills the other servers, and compares the rows."""
    session, cluster = backups.session, ClusterFile(target / "cluster.yaml")
    cli, add_expectation = session.cli, session.record.add_expectation
    restore = "restore", backups.directories[-1], "--cluster", cluster.path
    expected_rows = session.record.backups[-1].rows
    sampled_keys = session.create_random("restore").choices(sorted(expected_rows), k=100)
    server_ids = get_server_ids(session, target)
    with cli.start_command(*restore) as process:
        while process.poll() is None and not get_byte_count(cluster):
            time.sleep(POLL_INTERVAL_S)
    kill_nodes(session, target, server_ids[-1:])
    check_partial_cluster(session, cluster, sampled_keys)
    result = cli.run_command(*restore)
    add_expectation("interruption", f"exit code of the resumed restore: {result}", result.exit_code, 0)
    kill_nodes(session, target, server_ids[:-1])
    cli.require_success("local", "up", "--dir", target)
    backups.compare_rows("interruption", cluster, expected_rows)

    changed_key = sampled_keys[0]
    connection = RespConnection(cluster, cluster.get_nodes("server")[0])
    reply = connection.execute_command("SET", changed_key, "changed")
    actual = [reply, cli.run_command(*restore).exit_code, connection.execute_command("GET", changed_key)]
    connection.close()
    add_expectation("restore", f"SET of {changed_key}, exit code of restore, GET", repr(actual), "['OK', 3, 'changed']")
