"""Outages of the link of one RESP connection, and what the kernel knows of its two sockets."""

from pathlib import Path

from blackbox.clients.resp import RespConnection
from regressions.faults import run_system_command


class ClientLink:
    def __init__(self, client: RespConnection) -> None:
        self.client_port: int = client.socket.getsockname()[1]
        self.router_port = client.node.resp_port
        self.table = f"inet link{self.client_port}"

    def drop_packets(self, *, to_router: bool = True, to_client: bool = True) -> None:
        """Drops them on input, so that their sender takes them for sent."""
        rule = "tcp sport {} tcp dport {} drop;"
        rules = rule.format(self.client_port, self.router_port) if to_router else ""
        rules += rule.format(self.router_port, self.client_port) if to_client else ""
        chain = f"chain input {{ type filter hook input priority 0; {rules} }}"
        run_system_command("nft", f"table {self.table} {{ {chain}; }}")

    def restore_link(self) -> None:
        run_system_command("nft", f"delete table {self.table}")

    def has_router_socket(self) -> bool:
        return find_socket_state(self.router_port, self.client_port) is not None

    def is_client_retransmitting(self) -> bool:
        """Returns whether the closed socket of the client is in FIN-WAIT-1, so that its data may still arrive."""
        return find_socket_state(self.client_port, self.router_port) == "04"


def find_socket_state(local_port: int, remote_port: int) -> str | None:
    for table in Path("/proc/net/tcp"), Path("/proc/net/tcp6"):
        for line in table.read_text().splitlines()[1:] if table.exists() else []:
            _, local, remote, state = line.split()[:4]
            if local.endswith(f":{local_port:04X}") and remote.endswith(f":{remote_port:04X}"):
                return state
    return None
