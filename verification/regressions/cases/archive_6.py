"""`verify` refuses snapshots of two stops, also beside a hold that spans both."""

from regressions.cluster import Cluster
from regressions.verdicts import check_promise


def run_case(cluster: Cluster) -> None:
    snapshots = cluster.scratch_directory / "snapshots"
    cluster.start_cluster("--coordinators 1 --servers 1 --replicas 1 --shards 2")
    cluster.require_command("stop --hold change-freeze")
    for shard in 0, 1:
        cluster.write_rows(100, 10, f"night-{shard}:")
        cluster.require_command(f"stop --id night-{shard}")
        cluster.require_command(f"snapshot --shard {shard} --output", snapshots / f"shard-{shard}.snapshot")
        cluster.require_command(f"start --stop-id night-{shard}")
    check_promise(cluster.run_command("verify", snapshots).exit_code != 0, "verify accepted snapshots of two nights")
