"""The backup repository: SeaweedFS on the store hosts, which every other machine reaches on a loopback port."""

import json
import os
import socket
import threading
import zlib
from contextlib import suppress
from pathlib import Path

from machines.machine import Machine

REPOSITORY = "s3://bucket/backups"
SERVICES = "s3", "master", "volume", "filer"
SPLICE_BYTES = 1 << 16
IDENTITY = {
    "name": "measurement",
    "actions": ["Admin", "Read", "Write", "List"],
    "credentials": [{"accessKey": "access", "secretKey": "secret"}],
}


def get_port(machine: Machine, service: str) -> int:
    """The service's gRPC port is the next one."""
    return machine.layout.base_port + 110 + 2 * SERVICES.index(service)


def format_port_options(machine: Machine, service: str, prefix: str = "") -> list[str]:
    return [f"-{prefix}port={get_port(machine, service)}", f"-{prefix}port.grpc={get_port(machine, service) + 1}"]


def start_store(machine: Machine, weed: Path) -> None:
    """The first store has the master and the filer. Each has a volume server and an S3 gateway."""
    directory = machine.directory / "store"
    directory.mkdir(exist_ok=True)
    configuration = directory / "s3.json"
    configuration.write_text(json.dumps({"identities": [IDENTITY]}))
    first_host = machine.layout.stores[0]
    master, filer = (f"{first_host}:{(port := get_port(machine, name))}.{port + 1}" for name in ("master", "filer"))
    program = [weed, f"-logdir={directory}"]
    address = [f"-ip={machine.host}", f"-ip.bind={machine.host}"]
    if machine.host == first_host:
        options = ["-master.peers=none", "-master.telemetry=false", "-master.volumeSizeLimitMB=4096", "-volume=false", "-filer"]
        ports = format_port_options(machine, "master", "master.") + format_port_options(machine, "filer", "filer.")
        machine.start_process("master", [*program, "server", f"-dir={directory}", *address, *options, *ports])
    options = [f"-dir={directory}", f"-master={master}", "-max=64", "-minFreeSpace=0"]
    machine.start_process("volume", [*program, "volume", *address, *options, *format_port_options(machine, "volume")])
    options = [f"-ip.bind={machine.host}", f"-filer={filer}", f"-config={configuration}", "-port.iceberg=0"]
    machine.start_process("s3", [*program, "s3", *options, *format_port_options(machine, "s3")])


def copy_stream(source: socket.socket, target: socket.socket) -> None:
    read_end, write_end = os.pipe()
    with suppress(OSError):
        while byte_count := os.splice(source.fileno(), write_end, SPLICE_BYTES):
            while byte_count:
                byte_count -= os.splice(read_end, target.fileno(), byte_count)
    with suppress(OSError):
        target.shutdown(socket.SHUT_WR)
    os.close(read_end)
    os.close(write_end)


def forward_connection(client: socket.socket, address: tuple[str, int]) -> None:
    with client, suppress(OSError), socket.create_connection(address) as gateway:
        for connection in client, gateway:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        upload = threading.Thread(target=copy_stream, args=[client, gateway], daemon=True)
        upload.start()
        copy_stream(gateway, client)
        upload.join()


def run_forwarder(machine: Machine) -> None:
    stores = machine.layout.stores
    address = stores[zlib.crc32(machine.host.encode()) % len(stores)], get_port(machine, "s3")
    # In a rehearsal on one machine, every host's forwarder has this port.
    with socket.create_server(("127.0.0.1", machine.forwarder_port), reuse_port=True) as listener:
        while True:
            threading.Thread(target=forward_connection, args=[listener.accept()[0], address], daemon=True).start()
