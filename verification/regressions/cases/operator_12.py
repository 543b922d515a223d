"""`node add` with the name of a removed server takes the zone of the new host."""

import re

from regressions.cluster import Cluster
from regressions.verdicts import check_promise


def run_case(cluster: Cluster) -> None:
    hosts = "--hosts 127.0.0.1@a,127.0.0.2@b --coordinator-hosts 127.0.0.3@a"
    cluster.require_command(f"init {hosts} --replicas 1 --shards 1 --dir", cluster.directory)
    cluster.start_node("coordinator-1", "--bootstrap")
    cluster.start_node("server-1")
    cluster.start_node("server-2")
    cluster.wait_until_healthy()
    cluster.require_command("node remove server-2 --force --wait --timeout 180s")
    cluster.require_command("node add server-2 --host 127.0.0.3")
    zone = re.findall(r"name: server-2,.* zone: \W?(\w+)", cluster.file_path.read_text())[0]
    check_promise(zone == "a", f"server-2 has zone {zone} on a host of zone a")
