"""Requests at and past the documented limits, and requests without sufficient credentials."""

from typing import Any

from blackbox.clients.resp import ErrorReply, RespConnection
from blackbox.session import Session


def get_reply_prefix(reply: Any) -> Any:
    return reply.message.split()[0] if isinstance(reply, ErrorReply) else reply


def get_verdict(session: Session, connection: RespConnection, command: tuple[str, ...]) -> Any:
    """Repeats a SET that has timed out, which neither accepts nor refuses it. On cold, busy nodes one of 1 MiB can."""

    def try_command() -> list[Any] | None:
        prefix = get_reply_prefix(connection.execute_command(*command))
        return None if command[0] == "SET" and prefix in ("UNAVAILABLE", "UNKNOWN") else [prefix]

    return session.wait_until(f"a definite reply to {command[0]}", try_command)[0]


def probe_refusals(session: Session) -> None:
    """Needs every node to be reachable, so only local scenarios call it."""
    cluster, add_expectation = session.cluster, session.record.add_expectation
    server = cluster.get_nodes("server")[0]
    key = f"{session.prefix}-limit".ljust(1024, "k")
    connection = RespConnection(cluster, server, authenticate=False)
    for promise, description, command, expected in [
        ("access", "GET before AUTH", ("GET", key), "NOAUTH"),
        ("access", "a wrong password", ("AUTH", "wrong-password"), "WRONGPASS"),
        ("access", "the password", ("AUTH", str(cluster.password)), "OK"),
        ("limits", "the largest key and value", ("SET", key, "v" * 2**20), "OK"),
        ("limits", "a key of 1,025 bytes", ("SET", key + "k", "v"), "ERR"),
        ("limits", "a value of 1 MiB and 1 byte", ("SET", key, "v" * (2**20 + 1)), "ERR"),
        ("limits", "an expiry", ("SET", key, "v", "EX", "1"), "ERR"),
        ("limits", "an unsupported command", ("APPEND", key, "1"), "ERR"),
        ("limits", "DEL of the largest key", ("DEL", key), 1),
    ]:
        add_expectation(promise, description, get_verdict(session, connection, command), expected)
    connection.close()
    stop_id = session.create_id("refused")
    for promise, description, body, token, code in [
        ("access", "a wrong token", {"id": stop_id}, "wrong-token", 401),
        ("access", "the read-only token", {"id": stop_id}, cluster.read_credential("read-only.token"), 403),
        ("limits", "an unknown field", {"id": stop_id, "unknown": "1"}, None, 400),
        ("limits", "an id of 129 characters", {"id": "i" * 129}, None, 400),
    ]:
        actual_code, _ = session.api.send_request(server, "/v1/stop", body, 35, token)
        add_expectation(promise, f"stop with {description}", actual_code, code)
