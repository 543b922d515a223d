"""Two old disks beside a lagging replica are reported, and no row is served until a current disk is back."""

import shutil
import signal

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until, wait_until
from regressions.write_load import WriteLoad


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster("--servers 5 --shards 1")
    cluster.wait_for_commit_witnesses()
    *holders, lagging = cluster.get_shards()[0]["replicas"]
    router = cluster.get_shards()[0]["commit_witnesses"][0]
    data_directory = cluster.directory / "data"
    cluster.write_rows(1, 10)
    cluster.end_nodes(signal.SIGKILL, *holders)
    for name in holders:
        shutil.copytree(data_directory / name, cluster.scratch_directory / f"old-{name}")
        cluster.start_node(name)
    cluster.wait_until_listening(*holders)
    cluster.wait_until_healthy()

    cluster.end_nodes(signal.SIGKILL, lagging)
    load = WriteLoad(cluster)
    with load.run_in_background():
        wait_until(lambda: len(load.acknowledged_versions) >= 100, "the writes that the third replica lacks")
    cluster.end_nodes(signal.SIGKILL, *holders)
    for name in holders:
        (data_directory / name).rename(cluster.scratch_directory / f"current-{name}")
        (cluster.scratch_directory / f"old-{name}").rename(data_directory / name)
    for name in *holders, lagging:
        cluster.start_node(name)

    def is_loss_reported() -> bool:
        return "a commit witness has recorded entry" in str(cluster.run_command("status").reply)

    check_promise(poll_until(is_loss_reported, 60), "`status` does not report the lost entries")
    check_promise(not cluster.can_read_row(router), "the shard serves without its acknowledged writes")

    cluster.end_nodes(signal.SIGKILL, holders[0])
    shutil.rmtree(data_directory / holders[0])
    (cluster.scratch_directory / f"current-{holders[0]}").rename(data_directory / holders[0])
    cluster.start_node(holders[0])
    load.check_server(router)
