"""Small disks and broken links, which exist only in the namespaces of one case."""

import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

from regressions.cluster import Cluster
from regressions.verdicts import UnsupportedMachineError

BASE_GROUP_ID = 61_000


def run_system_command(*command: object) -> None:
    """Runs a command that fails only if the machine lacks the program or its kernel feature."""
    try:
        subprocess.run(list(map(str, command)), capture_output=True, text=True, check=True)
    except FileNotFoundError as error:
        raise UnsupportedMachineError(f"{command[0]} is not installed") from error
    except subprocess.CalledProcessError as error:
        raise UnsupportedMachineError(f"{error} {error.stderr}") from error


def move_to_small_disk(cluster: Cluster, size_mib: int, *names: str) -> Path:
    """Restarts the servers `names` on one new file system, and returns its mount point."""
    mount_point = cluster.scratch_directory / f"disk-of-{names[0]}"
    mount_point.mkdir()
    run_system_command("mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", mount_point)
    # A node needs direct I/O, which tmpfs accepts since Linux 6.6.
    run_system_command("dd", "if=/dev/null", f"of={mount_point}/probe", "oflag=direct")
    cluster.end_nodes(signal.SIGTERM, *names)
    for name in names:
        data_directory = cluster.get_node(name).data_directory
        run_system_command("mount", "--bind", shutil.copytree(data_directory, mount_point / name), data_directory)
        cluster.start_node(name)
    cluster.wait_until_listening(*names)
    cluster.wait_until_healthy()
    return mount_point


def get_group_id(cluster: Cluster, name: str) -> int:
    return BASE_GROUP_ID + cluster.list_names().index(name)


def prepare_firewall(cluster: Cluster) -> None:
    """Restarts each server under its own group id, by which `cut_link` tells the senders apart."""
    run_system_command("nft", "table inet links { chain output { type filter hook output priority 0; }; }")
    names = cluster.list_names("server")
    cluster.end_nodes(signal.SIGTERM, *names)
    for name in names:
        cluster.start_node(name, wrapper=["setpriv", "--clear-groups", f"--regid={get_group_id(cluster, name)}"])
    cluster.wait_until_listening(*names)
    cluster.wait_until_healthy()


def cut_link(cluster: Cluster, first_name: str, second_name: str) -> None:
    for source, target in (first_name, second_name), (second_name, first_name):
        port = re.findall(rf"name: {target},.* peer_port: (\d+)", cluster.file_path.read_text())[0]
        rule = f"meta skgid {get_group_id(cluster, source)} tcp dport {port} drop"
        subprocess.run(["nft", f"add rule inet links output {rule}"], check=True)
