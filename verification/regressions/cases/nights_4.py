"""An unfinished restore into another cluster can be resumed after `prune`."""

from regressions.cluster import Cluster
from regressions.verdicts import check_promise, require_setup

OPTIONS = "--coordinators 1 --servers 1 --replicas 1 --shards 1 --chunks 4"
BACKUP_COMMAND = "backup --max-pause 1s --timeout 120s --repository"


def run_case(cluster: Cluster) -> None:
    repository = cluster.scratch_directory / "repository"
    cluster.start_cluster(OPTIONS)
    cluster.write_rows(100, 1000)
    cluster.require_command(BACKUP_COMMAND, repository)
    part = max((path for path in repository.rglob("*") if path.is_file()), key=lambda path: path.stat().st_size)
    backup_id = part.relative_to(repository / "data").parts[0]
    cluster.require_command(BACKUP_COMMAND, repository, "--full")

    target = Cluster(cluster.cli.launcher, cluster.scratch_directory / "target")
    target.start_cluster(OPTIONS)
    restore_command = f"restore --timeout 120s --backup {backup_id} --repository"
    # A block that is corrupt during the first run interrupts the restore after its fence, without a race.
    content = part.read_bytes()
    corrupt_content = bytearray(content)
    corrupt_content[len(content) // 2] ^= 1
    part.write_bytes(corrupt_content)
    first_result = target.run_command(restore_command, repository)
    part.write_bytes(content)
    status = target.send_request("/v1/status")
    require_setup((status.get("restore") or {}).get("stage") == "loading", f"{first_result} left the status {status}")

    cluster.run_command("backup prune --keep 1 --repository", repository)

    result = target.run_command(restore_command, repository)
    check_promise(result.exit_code == 0, f"the restore cannot be resumed: {result}")
