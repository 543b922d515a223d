"""Checks of aborts and of all-or-nothing reshards."""

from collections import defaultdict
from collections.abc import Iterator

from blackbox.checks.commands import get_first_replies
from blackbox.checks.ownership import get_changes
from blackbox.record import Json, Query, Record


def group_by_job(record: Record) -> tuple[dict[str, list[Json]], dict[str, list[Query]]]:
    changes, observations = defaultdict(list), defaultdict(list)
    for change in get_changes(record):
        changes[change["job"]].append(change)
    for query in record.get_queries("job"):
        observations[query.reply["id"]].append(query)
    return changes, observations


def check_aborts(record: Record) -> Iterator[str]:
    changes, observations = group_by_job(record)
    jobs = get_first_replies(record, "reshard", "drain")
    for abort in get_first_replies(record, "abort").values():
        job_id = abort.arguments["path"].split("/")[3]
        job = jobs.get(job_id)
        later_states = {query.reply["state"] for query in observations[job_id] if query.begin_s > abort.end_s}
        if later_states - {"committed" if abort.status == "too_late" else "aborted"}:
            yield f"job {job_id} was {sorted(later_states)} after {abort}"
        if abort.status == "not_found" and job and job.status == "ok":
            yield f"{job} began despite {abort}"
        if abort.status == "ok":
            # A drain keeps the moves that committed before the abort.
            limit_us = abort.outcome["time_us"] if job and job.kind == "drain" else 0
            if forbidden := [change for change in changes[job_id] if change["time_us"] > limit_us]:
                yield f"{forbidden[0]} committed despite {abort}"


def check_reshards(record: Record) -> Iterator[str]:
    changes, observations = group_by_job(record)
    aborted_ids = {each.arguments["path"].split("/")[3] for each in record.attempts if each.kind == "abort"}
    for job_id, job in get_first_replies(record, "reshard").items():
        states = {query.reply["state"] for query in observations[job_id]}
        if len({change["map_version"] for change in changes[job_id]}) > 1:
            yield f"job {job_id} committed in several map versions"
        if changes[job_id] and (job.status != "ok" or "aborted" in states):
            yield f"{changes[job_id][0]} belongs to a job that was refused or aborted"
        if any(change["to"] not in job.arguments["to"] for change in changes[job_id]):
            yield f"job {job_id} moved a chunk to a shard outside {job.arguments['to']}"
        if "aborted" in states and ("committed" in states or job_id not in aborted_ids):
            yield f"job {job_id} had the states {sorted(states)}; abort requested: {job_id in aborted_ids}"
