"""Replays the history from the first map, and compares every other view of ownership with the result."""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise

from blackbox.checks.commands import get_first_replies
from blackbox.clients.positions import get_chunk_range
from blackbox.record import Json, Record


@dataclass
class View:
    """What one source says at `map_version`. It lists all chunks of each shard in `complete_shards`."""

    source: str
    map_version: int
    claims: list[tuple[int, range]]
    complete_shards: set[int]


def get_changes(record: Record) -> list[Json]:
    return [change for page in record.get_queries("final_history") for change in page.reply["changes"]]


def get_views(record: Record, chunk_count: int) -> Iterator[View]:
    def get_range(chunk: Json) -> range:
        return get_chunk_range(chunk["start"], chunk["end"], chunk_count)

    for page in record.get_queries("map"):
        claims = [(chunk["owner"], get_range(chunk)) for chunk in page.reply["chunks"]]
        yield View(f"the map read at {page.begin_s:.3f}", page.reply["map_version"], claims, set())
    stops = get_first_replies(record, "stop")
    for query in record.get_queries("claims"):
        stop, shards = stops[query.reply["stop_id"]], query.reply["shards"]
        claims = [(shard["shard"], get_range(chunk)) for shard in shards for chunk in shard["chunks"]]
        yield View(
            f"the shards under {stop.id}", stop.outcome["map_version"], claims, {each["shard"] for each in shards}
        )
    for backup in record.backups:
        for header in backup.headers:
            factor = chunk_count // header["chunk_count"]
            claims = [(header["shard"], range(start * factor, end * factor)) for start, end in header["ranges"]]
            yield View(f"the backup at {backup.begin_s:.3f}", header["map_version"], claims, {header["shard"]})


def compare_view(view: View, owners: dict[int, int]) -> Iterator[str]:
    claimed = {(index, shard) for shard, indexes in view.claims for index in indexes}
    required = {(index, shard) for index, shard in owners.items() if shard in view.complete_shards}
    if wrong := sorted((claimed - owners.items()) | (required - claimed)):
        yield f"{view.source} and the history differ at version {view.map_version} on (chunk, shard) {wrong[:5]}"


def check_ownership(record: Record) -> Iterator[str]:
    statuses = record.get_queries("status")
    chunk_count = max((status.reply["chunk_count"] for status in statuses), default=0)
    views = list(get_views(record, chunk_count))
    base_views = [view for view in views if view.map_version == views[0].map_version and not view.complete_shards]
    owners = {index: shard for view in base_views for shard, indexes in view.claims for index in indexes}
    if not owners or len(owners) != chunk_count:
        yield f"the first map has owners for {len(owners)} of {chunk_count} chunks"
        return
    changes = get_changes(record)[::-1]
    for view in sorted(views, key=lambda each: each.map_version):
        while changes and changes[-1]["map_version"] <= view.map_version:
            change = changes.pop()
            indexes = get_chunk_range(change["start"], change["end"], chunk_count)
            if any(owners[index] != change["from"] for index in indexes):
                yield f"{change} takes chunks from a shard that does not own them"
            owners.update(dict.fromkeys(indexes, int(change["to"])))
        yield from compare_view(view, owners)


def check_history(record: Record) -> Iterator[str]:
    """The history is ordered and only grows, and no status shows an older map version than an earlier reply did."""
    changes = get_changes(record)
    for earlier, later in pairwise(changes):
        version_step, time_step = later["map_version"] - earlier["map_version"], later["time_us"] - earlier["time_us"]
        if version_step < 0 or (time_step <= 0 if version_step else time_step != 0):
            yield f"{later} follows {earlier}"
    final_changes = {tuple(change.values()) for change in changes}
    for page in record.get_queries("history"):
        if lost := [change for change in page.reply["changes"] if tuple(change.values()) not in final_changes]:
            yield f"{lost[0]} is missing from the final history"
    statuses = record.get_queries("status")
    events = [(each.end_s, True, each.reply["map_version"]) for each in statuses]
    events += [(each.end_s, True, each.outcome.get("map_version", 0)) for each in record.attempts]
    events += [(each.begin_s, False, each.reply["map_version"]) for each in statuses]
    newest_version = 0
    for time_s, is_reply, version in sorted(events):
        if is_reply:
            newest_version = max(newest_version, version)
        elif version < newest_version:
            yield f"the status sent at {time_s:.3f} has map version {version}, after a reply with {newest_version}"


def check_backups(record: Record) -> Iterator[str]:
    for backup in record.backups:
        name = f"the backup at {backup.begin_s:.3f}"
        indexes = sorted(index for header in backup.headers for bounds in header["ranges"] for index in range(*bounds))
        if not backup.headers or indexes != list(range(backup.headers[0]["chunk_count"])):
            yield f"{name} does not claim every chunk exactly once"
        if len({header["map_version"] for header in backup.headers}) > 1:
            yield f"{name} has several map versions"
        if backup.misplaced_keys:
            yield f"{name} has repeated rows, or rows outside their shard's chunks: {backup.misplaced_keys[:5]}"
