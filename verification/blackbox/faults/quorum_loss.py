"""Outages of the coordinator quorum."""

import time

from blackbox.faults.injector import Injector
from blackbox.workloads.operators import Operator

OUTAGE_S = 600
WINDOW_S = 10


def lose_quorum(injector: Injector) -> None:
    """Kills two of three coordinators for OUTAGE_S, and restarts a server halfway through.

    The outage begins after a stop with wait_cleanup, so no chunk is frozen and every operation must succeed.
    """
    session, cluster = injector.session, injector.cluster
    faulty_nodes = injector.random.sample(cluster.file.get_nodes("coordinator"), 2)
    server = injector.choose_node("server")
    operator = Operator(session, "outage")
    stop_id, arguments = session.create_id("stop"), {"hold": operator.hold}
    with (
        operator.place_hold(wait_cleanup=True),
        injector.record_fault(f"no coordinator quorum for {OUTAGE_S} s", [*faulty_nodes, server]),
    ):
        cluster.end_nodes(faulty_nodes)
        begin_s = time.monotonic()
        session.faults_end_s = begin_s + OUTAGE_S
        attempts = [session.send_cli_command("stop", stop_id, arguments, "--hold", operator.hold)]
        for node in cluster.file.nodes:
            if node not in faulty_nodes:
                attempts.append(session.send_command("stop", stop_id, arguments, timeout_ms=None, node=node))
                attempts[-1].must_answer = True
        session.record.add_expectation(
            "no-quorum", "outcomes of stop", sorted({each.status for each in attempts}), ["retryable"]
        )
        time.sleep(max(0.0, begin_s + OUTAGE_S / 2 - time.monotonic()))
        cluster.end_nodes([server])
        cluster.start_node(server)
        time.sleep(max(0.0, begin_s + OUTAGE_S - time.monotonic()))
        record_availability(injector, begin_s)
        for node in faulty_nodes:
            cluster.start_node(node)
    session.decide_command("stop", stop_id, arguments)
    operator.release_stop(stop_id)


def record_availability(injector: Injector, begin_s: float) -> None:
    record = injector.session.record
    operations = [each for each in record.operations if each.begin_s >= begin_s]
    errors = {each.error for each in operations if each.error and not each.error.startswith("CONNECTION")}
    record.add_expectation("no-quorum", "error replies", sorted(errors)[:5], [])
    windows = {int(each.end_s - begin_s) // WINDOW_S for each in operations if each.status == "ok" and each.value}
    idle_windows = sorted(set(range(OUTAGE_S // WINDOW_S)) - windows)
    record.add_expectation("no-quorum", f"windows of {WINDOW_S} s without an acknowledged write", idle_windows, [])
