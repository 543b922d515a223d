"""A corrupt file in `pending/` does not block later backups. The kill may miss its moment."""

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, wait_until


def run_case(cluster: Cluster) -> None:
    repository = cluster.scratch_directory / "repository"
    cluster.start_cluster("--coordinators 1 --servers 1 --replicas 1 --shards 2")
    cluster.write_rows(1, 10)
    cluster.require_command("backup --repository", repository)
    cluster.write_rows(20_000, 1000)
    with cluster.cli.start_command("backup", "--repository", repository):
        wait_until(lambda: list(repository.glob("data/00000002-*/shard-*")), "the first upload", interval_s=0.001)
    for path in repository.glob("pending/*"):
        content = bytearray(path.read_bytes() or b"0")
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
    result = cluster.run_command("backup --full --repository", repository)
    check_promise(result.exit_code == 0, f"backup --full exited with {result.exit_code}: {result.reply}")
