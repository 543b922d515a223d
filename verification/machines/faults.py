"""Faults of the coordinators' leader, at times that follow from the clock alone."""

import signal
import time

from machines.machine import Machine, sleep_until

FAULT_KINDS = ["none", "step-down", "kill", "pause"]
FAULT_INTERVAL_S = 3
"""That of `shardfence bench`, which aims its commands at the same multiples."""
BLOCK_S = 15
LOOKUP_LEAD_S = 0.3


def get_fault_kind(kinds: list[str], unix_s: float) -> str:
    """The kinds take turns, so that each meets all parts of a rebalance. A time belongs to the nearest fault."""
    return kinds[round(unix_s / FAULT_INTERVAL_S) * FAULT_INTERVAL_S // BLOCK_S % len(kinds)]


def inject_fault(machine: Machine, kind: str) -> None:
    assert machine.node
    machine.record_event("fault", kind=kind)
    if kind == "step-down":
        machine.http.send_request(machine.node, "/v1/step-down", {}, FAULT_INTERVAL_S / 2)
    elif kind == "kill":
        machine.end_process("node")
        machine.start_node()
    else:
        machine.send_signal("node", signal.SIGSTOP)
        time.sleep(FAULT_INTERVAL_S / 2)
        machine.send_signal("node", signal.SIGCONT)


def run_faults(machine: Machine, kinds: list[str]) -> None:
    """Runs on every coordinator until SIGTERM, which does not interrupt a fault."""
    assert machine.node
    signals: list[int] = []
    signal.signal(signal.SIGTERM, lambda number, _: signals.append(number))
    machine.record_event("faults", kinds=kinds)
    while not signals:
        fault_unix_s = ((time.time() + LOOKUP_LEAD_S) // FAULT_INTERVAL_S + 1) * FAULT_INTERVAL_S
        sleep_until(fault_unix_s - LOOKUP_LEAD_S)
        _, state = machine.http.send_request(machine.node, "/v1/node", timeout_s=LOOKUP_LEAD_S)
        sleep_until(fault_unix_s)
        kind = get_fault_kind(kinds, fault_unix_s)
        if state and state["leader_count"] and kind != "none" and not signals:
            inject_fault(machine, kind)
    machine.record_event("faults", kinds=["none"])
