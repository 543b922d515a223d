"""Measures what a machine's disk and link can do without the product."""

import socket
import threading
import time

from jobs.disk import measure_disk
from machines.machine import Machine, sleep_until

MIB = 1 << 20
LINK_TEST_S = 4


def discard_input(connection: socket.socket) -> None:
    buffer = bytearray(MIB)
    with connection:
        while connection.recv_into(buffer):
            pass


def run_sink(machine: Machine) -> None:
    with socket.create_server((machine.host, machine.sink_port), reuse_port=True) as listener:
        while True:
            threading.Thread(target=discard_input, args=[listener.accept()[0]], daemon=True).start()


def measure_link_mib_per_s(host: str, port: int) -> float:
    block = bytes(MIB)
    sent_mib = 0
    with socket.create_connection((host, port), 30) as connection:
        start_s = time.monotonic()
        while time.monotonic() < start_s + LINK_TEST_S:
            connection.sendall(block)
            sent_mib += 1
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)
    return sent_mib / (time.monotonic() - start_s)


def measure_limits(machine: Machine, start_unix_s: float) -> None:
    """All machines of a role send to the next one at once, so each link carries that rate in both directions."""
    last_servers_by_host = {node.host: node for node in machine.cluster.get_nodes("server")}
    if machine.node and machine.node != last_servers_by_host[machine.host]:
        return
    hosts = machine.layout.stores if machine.role == "store" else list(last_servers_by_host)
    sleep_until(start_unix_s)
    link_mib_per_s = measure_link_mib_per_s(hosts[(hosts.index(machine.host) + 1) % len(hosts)], machine.sink_port)
    disk_mib_per_s = measure_disk(machine.directory).write_mib_per_s
    machine.record_event("limits", link_mib_per_s=round(link_mib_per_s), disk_mib_per_s=round(disk_mib_per_s))
