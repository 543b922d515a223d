"""Checks of command replies: retries, codes and the 30 s limit."""

from collections.abc import Iterator

from blackbox.record import Attempt, Json, Record

ANSWER_LIMIT_S = 30.0
# Status: (HTTP status, exit code).
CODES = {"ok": (200, 0), "released": (409, 4), "retryable": (503, 75), "not_found": (404, 3), "invalid": (400, 2)}
CODES |= dict.fromkeys(("too_late", "id_conflict", "rejected", "inconsistent_volumes"), (409, 3))


def get_decided_attempts(record: Record, *kinds: str) -> list[Attempt]:
    """Returns the attempts with a recorded outcome, in order of their replies. No `kinds` means all kinds."""
    decided = [
        each for each in record.attempts if each.status not in ("retryable", "invalid") and not each.is_conflicting
    ]
    return sorted((each for each in decided if not kinds or each.kind in kinds), key=lambda each: each.end_s)


def get_first_replies(record: Record, *kinds: str) -> dict[str, Attempt]:
    return {attempt.id: attempt for attempt in reversed(get_decided_attempts(record, *kinds))}


def get_audit_entries(record: Record) -> list[Json]:
    return [entry for page in record.get_queries("audit") for entry in page.reply["commands"]]


def check_retries(record: Record) -> Iterator[str]:
    first_replies = get_first_replies(record)
    for attempt in get_decided_attempts(record):
        first = first_replies[attempt.id]
        if attempt.outcome != first.outcome or attempt.status == "id_conflict":
            yield f"{attempt} differs from the first outcome {first.outcome}"
        elif attempt.begin_s > first.end_s and attempt.reply and not attempt.reply["replayed"]:
            yield f"{attempt} is a retry of a decided command, but is not marked as replayed"
    for attempt in record.attempts:
        if attempt.is_conflicting and attempt.status not in ("id_conflict", "retryable"):
            yield f"{attempt} reused an id with other arguments"
    audited = {entry["command"]["id"]: entry["outcome"] for entry in get_audit_entries(record)}
    for command_id, first in first_replies.items():
        if audited.get(command_id) != first.outcome:
            yield f"the final audit log has {audited.get(command_id)} for {first}"


def check_answers(record: Record) -> Iterator[str]:
    for attempt in record.attempts:
        duration_s = attempt.end_s - attempt.begin_s
        if attempt.must_answer and (attempt.reply is None or duration_s > ANSWER_LIMIT_S):
            yield f"no answer within {ANSWER_LIMIT_S} s, but after {duration_s:.2f} s: {attempt}"
        if attempt.reply:
            is_released = attempt.status == "ok" and attempt.reply.get("safe_to_snapshot") is False
            status = "released" if is_released else attempt.status
            if attempt.outcome.get("volumes_consistent") is False:
                status = "inconsistent_volumes"
            expected_code = CODES[status][attempt.node == "cli"]
            if attempt.code != expected_code:
                yield f"expected code {expected_code}: {attempt}"
