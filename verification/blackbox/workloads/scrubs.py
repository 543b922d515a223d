"""Scrub passes. Only leaders answer reads, so a clean pass extends the final read to the followers."""

from blackbox.record import Json
from blackbox.session import Session


def begin_scrub(session: Session) -> None:
    attempt = session.decide_command("other", session.create_id("scrub"), {"path": "/v1/scrub"})
    session.record.add_expectation("scrub", "outcome of scrub start", attempt.status, "ok")


def try_finished_scrub(session: Session) -> Json | None:
    scrub: Json = session.run_query("/v1/status")["scrub"]
    return None if scrub["pending_shard_count"] or scrub["damaged_replica_count"] else scrub


def require_equal_replicas(session: Session) -> None:
    """No injected fault produces a wrong row under a valid checksum, so replicas may never have differed."""
    begin_scrub(session)
    scrub = session.wait_until("the end of the scrub", lambda: try_finished_scrub(session))
    counts = [scrub["outvoted_replica_count"], scrub["conflicting_shard_count"]]
    session.record.add_expectation("scrub", f"outvoted replicas and conflicting shards in {scrub}", counts, [0, 0])
