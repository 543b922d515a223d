"""Checks of stop and start, once in cluster time and once in the recorder's time."""

import bisect
import math
from collections.abc import Iterator

from blackbox.checks.commands import get_audit_entries, get_decided_attempts, get_first_replies
from blackbox.checks.ownership import get_changes
from blackbox.record import Record


def check_commit_times(record: Record) -> Iterator[str]:
    """No change commits between a stop and its release. The audit log adds the stops of `backup`."""
    entries = [entry for entry in get_audit_entries(record) if entry["outcome"]]
    stops = {entry["command"]["id"]: entry["outcome"] for entry in entries if "stop" in entry["command"]}
    stops |= {stop_id: attempt.outcome for stop_id, attempt in get_first_replies(record, "stop").items()}
    outcomes = [entry["outcome"] for entry in entries] + [
        each.outcome for each in get_decided_attempts(record, "start")
    ]
    releases = {stop_id: outcome for outcome in outcomes for stop_id in outcome.get("released", [])}
    changes = sorted(get_changes(record), key=lambda change: change["time_us"])
    for stop_id, stop in stops.items():
        release = releases.get(stop_id, {"time_us": math.inf, "map_version": stop.get("map_version")})
        if stop["status"] != "ok" or release["time_us"] < stop["time_us"]:
            continue
        index = bisect.bisect_right(changes, stop["time_us"], key=lambda change: change["time_us"])
        if index < len(changes) and changes[index]["time_us"] < release["time_us"]:
            yield f"{changes[index]} committed between stop {stop_id} {stop} and its release {release}"
        elif release["map_version"] != stop["map_version"]:
            yield f"the map version changed between stop {stop_id} {stop} and its release {release}"


def check_plain_starts(record: Record) -> Iterator[str]:
    """A caller sends a plain start only for a default hold of its own, so that must release exactly this one."""
    callers = {each.id: each.arguments.get("caller") for each in get_decided_attempts(record, "stop")}
    for start in get_first_replies(record, "start").values():
        if not start.arguments.keys() & {"hold", "stop_id", "all"}:
            released_callers = [callers.get(stop_id) for stop_id in start.outcome.get("released", [])]
            if released_callers != [start.arguments.get("caller")]:
                yield f"{start} did not release exactly one stop of its caller"


def check_hold_lifetimes(record: Record) -> Iterator[str]:
    """A hold is visible, with a constant map version, from the stop's reply until its own start is sent."""
    starts = get_first_replies(record, "start").values()
    statuses = record.get_queries("status")
    stop_replies = [each for each in get_decided_attempts(record, "stop") if each.status == "ok"]
    first_sent_s = {each.id: each.begin_s for each in sorted(record.attempts, key=lambda each: -each.begin_s)}
    yield from check_plain_starts(record)
    for stop in stop_replies:
        releases = [start for start in starts if stop.id in start.outcome.get("released", [])]
        sent_s = min((first_sent_s[start.id] for start in releases), default=math.inf)
        released_s = min((start.end_s for start in releases), default=math.inf)
        is_safe = bool(stop.reply and stop.reply["safe_to_snapshot"])
        if len(releases) > 1:
            yield f"stop {stop.id} was released more than once: {releases}"
        if (is_safe and stop.begin_s > released_s) or (not is_safe and stop.end_s < sent_s):
            yield f"safe_to_snapshot is wrong in {stop}; its release is {releases}"
        for start in starts:
            is_held = stop.end_s < first_sent_s[start.id] and start.end_s < sent_s
            if is_held and start.status != "ok" and start.arguments.get("stop_id") == stop.id:
                yield f"the hold of {stop.id} was lost: {start}"
        for status in statuses:
            is_listed = any(hold["stop_id"] == stop.id for hold in status.reply["holds"])
            is_unchanged = status.reply["map_version"] == stop.outcome["map_version"]
            if stop.end_s < status.begin_s and status.end_s < sent_s and not (is_listed and is_unchanged):
                yield f"{status} contradicts the unreleased {stop}"
            elif status.begin_s > released_s and is_listed:
                yield f"{status} lists the released stop {stop.id}"
