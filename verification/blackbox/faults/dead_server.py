"""A server that never returns."""

from blackbox.faults.injector import Injector
from blackbox.faults.transfers import restart_nodes, wait_for_fetch
from blackbox.workloads.halted_groups import recover_halted_groups


def lose_server_and_restart(injector: Injector) -> None:
    """Kills a server during a copy, and restarts every other process before the repair begins."""
    cluster, node = injector.cluster, wait_for_fetch(injector)
    with injector.record_fault("dead server, then kill -9 of every process", []):
        cluster.end_nodes([node])
        injector.wait_for_traffic(3000)
        restart_nodes(injector, cluster.get_running_nodes())
        recover_halted_groups(injector.session, node.name)
