"""Prints the verdict and what each fault cost."""

from collections import Counter, defaultdict

from blackbox.checks.commands import get_first_replies
from blackbox.checks.verdict import count_coverage, find_violations
from blackbox.record import Fault, Record

MAX_MESSAGE_COUNT = 2
MAX_MESSAGE_LENGTH = 900


def describe_cost(record: Record, faults: list[Fault]) -> str:
    """Summarizes the requests that overlapped `faults`, except those sent to the only faulty node."""

    def is_affected(begin_s: float, end_s: float, nodes: set[str]) -> bool:
        return any(
            begin_s < each.end_s and end_s > each.begin_s and (len(each.nodes) != 1 or each.nodes[0] not in nodes)
            for each in faults
        )

    operations = [each for each in record.operations if is_affected(each.begin_s, each.end_s, {each.node})]
    errors = Counter(each.error.split()[0] for each in operations if each.error)
    attempts = defaultdict(list)
    for attempt in record.attempts:
        attempts[attempt.id].append(attempt)
    stop_durations_s = []
    for stop in get_first_replies(record, "stop").values():
        begin_s, nodes = (
            attempts[stop.id][0].begin_s,
            {each.node for each in attempts[stop.id] if each.end_s <= stop.end_s},
        )
        if is_affected(begin_s, stop.end_s, nodes):
            stop_durations_s.append(stop.end_s - begin_s)
    return (
        f"{len(operations)} operations, slowest {max((each.end_s - each.begin_s for each in operations), default=0):.2f} s, "
        f"errors {dict(errors)}; {len(stop_durations_s)} stops, slowest {max(stop_durations_s, default=0):.2f} s"
    )


def print_report(record: Record, title: str) -> bool:
    """Returns whether every check passed."""
    print(f"{title}: " + ", ".join(f"{count} {name}" for name, count in count_coverage(record).items()))
    print(f"  whole run: {describe_cost(record, [Fault('', [], 0, float('inf'), 0)])}")
    for name in dict.fromkeys(fault.name for fault in record.faults):
        faults = [fault for fault in record.faults if fault.name == name]
        duration_s, recovery_s = (
            max(each.end_s - each.begin_s for each in faults),
            max(each.recovery_s for each in faults),
        )
        print(
            f"  {len(faults)} x {name}: lasted {duration_s:.1f} s, of which recovery {recovery_s:.1f} s; {describe_cost(record, faults)}"
        )
    violations = find_violations(record)
    print("  held: " + " ".join(name for name, messages in violations.items() if not messages))
    for name, messages in violations.items():
        for message in messages[:MAX_MESSAGE_COUNT]:
            print(f"  BROKEN {name} ({len(messages)} in all): {message[:MAX_MESSAGE_LENGTH]}")
    has_passed = not any(violations.values())
    print(f"{'PASSED' if has_passed else 'FAILED'} {title}", flush=True)
    return has_passed
