"""The operator's part after a crash of all nodes that one server does not survive."""

from blackbox.record import Json
from blackbox.session import Session


def recover_halted_groups(session: Session, dead_name: str) -> None:
    """Only shards of `dead_name` may wait, and `status` must say so. Then it runs `recover --trust-disks`."""
    add_expectation = session.record.add_expectation

    def try_settled_state() -> tuple[Json, list[Json]] | None:
        status, shards = session.run_query("/v1/status", "status"), session.run_query("/v1/shards")["shards"]
        has_recovered = all(each["available"] for each in shards if dead_name not in each["replicas"])
        missing_names = {name for each in status["waiting_groups"] for name in each["missing_nodes"]}
        waiting_groups = {each["group"] for each in status["waiting_groups"]}
        unavailable_groups = {f"shard {each['shard']}" for each in shards if not each["available"]}
        is_settled = has_recovered and missing_names == {dead_name} and waiting_groups == unavailable_groups
        return (status, shards) if is_settled else None

    status, shards = session.wait_until(f"status to blame {dead_name} for each unavailable shard", try_settled_state)
    halted_shards = [each["shard"] for each in shards if not each["available"]]
    print(f"shards {halted_shards} wait for {dead_name}: {status['waiting_groups'][0]['remedy']}", flush=True)
    answering_shards = [
        shard for shard in halted_shards if session.try_query(f"/v1/shards/{shard}/chunks?timeout_ms=1000")
    ]
    add_expectation("halt", "shards that answer although status says that they wait", answering_shards, [])
    remedies = [each["remedy"] for each in status["waiting_groups"]]
    add_expectation(
        "halt", f"a remedy names recover: {remedies}", any("--trust-disks" in each for each in remedies), True
    )
    for arguments, exit_code in ((["health"], 3), (["recover"], 2), (["recover", "--trust-disks"], 0)):
        result = session.cli.run_command(*arguments, "--cluster", session.cluster.path)
        add_expectation("halt", f"exit code of {arguments}: {result}", result.exit_code, exit_code)
    session.wait_until("every shard to serve", lambda: not session.run_query("/v1/status")["unavailable_shard_count"])
