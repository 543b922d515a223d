"""A step-down that hands nothing over has no audit record with the outcome `ok`."""

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, require_setup


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--coordinators 1 --servers 1 --replicas 1 --shards 1")
    cluster.require_command("node add coordinator-2 --role coordinator")
    result = cluster.run_command("step-down --timeout 5s")
    require_setup(result.exit_code != 0, "step-down succeeded although no other coordinator runs")
    records = cluster.send_request("/v1/audit")["commands"]
    outcomes = [record["outcome"]["status"] for record in records if "step_down" in record["command"]]
    check_promise("ok" not in outcomes, f"step-down exited with {result.exit_code}, and is audited as {outcomes}")
