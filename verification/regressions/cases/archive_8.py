"""`init` does not take the header of a hosts file for a server."""

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, require_setup


def run_case(cluster: Cluster) -> None:
    hosts_file = cluster.scratch_directory / "hosts"
    hosts_file.write_text("PrivateIpAddress AvailabilityZone\n127.0.0.1 a\n127.0.0.2 b\n127.0.0.3 c\n")
    result = cluster.run_command("init --hosts-file", hosts_file, "--dir", cluster.directory)
    require_setup(result.exit_code in (0, 2), f"init returned {result}")
    check_promise(result.exit_code == 2 or len(cluster.list_names("server")) == 3, "the header became a server")
