"""Runs every check, and requires that the record exercised them."""

from collections.abc import Callable, Iterator

from blackbox.checks import commands, data, holds, jobs, linearizability, order, ownership, transactions
from blackbox.record import Record

CHECKS: dict[str, Callable[[Record], Iterator[str]]] = {
    "stop": holds.check_commit_times,
    "hold": holds.check_hold_lifetimes,
    "abort": jobs.check_aborts,
    "reshard": jobs.check_reshards,
    "answer": commands.check_answers,
    "retry": commands.check_retries,
    "ownership": ownership.check_ownership,
    "history": ownership.check_history,
    "snapshots": ownership.check_backups,
    "linearizability": linearizability.check_linearizability,
    "order": order.check_order,
    "resend": data.check_resends,
    "atomic": transactions.check_pairs,
    "counter": transactions.check_counters,
    "scan": data.check_scans,
    "errors": data.check_errors,
}


def count_coverage(record: Record) -> dict[str, int]:
    """Counts the events without which a check would pass vacuously."""

    def count_ok(kind: str) -> int:
        return sum(each.status == "ok" for each in commands.get_first_replies(record, kind).values())

    terms = [query.reply["term"] for query in record.get_queries("status")]
    ordered_count = sum(each.status == "ok" for each in record.ordered_operations)
    resend_count = sum(each.status == "ok" for each in data.get_resend_operations(record))
    return {
        "reads": sum(each.status == "ok" and each.kind in linearizability.READ_KINDS for each in record.operations),
        "writes": sum(
            each.status == "ok" and each.kind not in linearizability.READ_KINDS for each in record.operations
        ),
        "pipelined operations": ordered_count - resend_count,
        "operations of resending clients": resend_count,
        "atomic reads": len(transactions.get_transactions(record, "read_pair")),
        "conditional writes of pairs": sum(bool(each.result) for each in transactions.get_transactions(record, "swap")),
        "increments": len(transactions.get_transactions(record, "increment")),
        "stops": count_ok("stop"),
        "aborts": count_ok("abort"),
        "committed jobs": len(
            {each.reply["id"] for each in record.get_queries("job") if each.reply["state"] == "committed"}
        ),
        "ownership changes": len(ownership.get_changes(record)),
        "shard claims": sum(len(query.reply["shards"]) for query in record.get_queries("claims")),
        "terms": max(terms, default=0) - min(terms, default=0),
        "scans": len(record.scans),
        "backups": len(record.backups),
        "repository backups": len(record.repository_backups),
        "restores": sum(each.promise == "restore" and each.allowed == [[]] for each in record.expectations),
    }


def find_violations(record: Record) -> dict[str, list[str]]:
    """Maps the name of every check that ran to its violations."""
    violations = {name: list(check(record)) for name, check in CHECKS.items()} | {"liveness": []}
    for expectation in record.expectations:
        messages = violations.setdefault(expectation.promise, [])
        if expectation.actual not in expectation.allowed:
            messages.append(
                f"{expectation.description}: got {expectation.actual}, expected one of {expectation.allowed}"
            )
    violations["coverage"] = [
        f"the record has no {name}" for name, count in count_coverage(record).items() if not count
    ]
    return violations
