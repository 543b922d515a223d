"""Measures the sustainable write rate with a closed loop, then offers twice that rate with an open loop."""

import asyncio
import multiprocessing
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from blackbox.clients.cluster_file import CERTIFICATE_NAME, ClusterFile, Node
from blackbox.clients.resp import encode_command
from blackbox.faults.injector import Injector

PROCESS_COUNT = 3
BATCH_SIZE = 100
VALUE = "v" * 256
CLOSED_LOOP_CONNECTIONS = 48  # For each process, with one batch in flight on each.
OPEN_LOOP_CONNECTIONS = 120  # Enough to exceed the 65,536 pending operations of a router, at 1,024 each.
BLOCKED = "blocked sends"  # Counted beside the replies: the socket was full, so the router had stopped reading.
MEMORY_LIMIT_MIB = 3072  # The 2 GiB heap, and the memory outside it that docs/operating/deployment.md lists.


async def drive_connection(
    cluster: ClusterFile, node: Node, name: str, duration_s: float, interval_s: float
) -> Counter[str]:
    """Sends a batch every `interval_s`, or after the previous batch's replies if that is 0. Counts reply prefixes."""
    reader, writer = await asyncio.open_connection(
        node.host, node.resp_port, ssl=cluster.tls_context, server_hostname=CERTIFICATE_NAME
    )
    writer.write(encode_command("AUTH", str(cluster.password)))
    await reader.readline()
    batches = [
        b"".join(encode_command("SET", f"load:{name}:{part}:{index}", VALUE) for index in range(BATCH_SIZE))
        for part in range(3)
    ]
    counts: Counter[str] = Counter()
    outstanding: asyncio.Queue[bool] = asyncio.Queue()

    async def count_replies() -> None:
        lines: list[bytes] = []
        remainder = b""
        while await outstanding.get():
            while len(lines) < BATCH_SIZE:
                if not (data := await reader.read(2**16)):
                    raise ConnectionError(f"{node.name} closed the connection")
                *complete, remainder = (remainder + data).split(b"\r\n")
                lines += complete
            for line, count in Counter(lines[:BATCH_SIZE]).items():
                counts[line[1:].split()[0].decode()] += count
            del lines[:BATCH_SIZE]
            outstanding.task_done()

    async def send_batches() -> None:
        begin_s, batch_count = time.monotonic(), 0
        while time.monotonic() < begin_s + duration_s:
            writer.write(batches[batch_count % len(batches)])
            counts[BLOCKED] += writer.transport.get_write_buffer_size() > 0
            outstanding.put_nowait(True)
            batch_count += 1
            await writer.drain()
            await (
                asyncio.sleep(begin_s + batch_count * interval_s - time.monotonic())
                if interval_s
                else outstanding.join()
            )
        outstanding.put_nowait(False)

    await asyncio.wait_for(asyncio.gather(count_replies(), send_batches()), duration_s + 180)
    writer.close()
    return counts


def generate_load(cluster_path: Path, process_index: int, duration_s: float, rate: float) -> Counter[str]:
    cluster = ClusterFile(cluster_path)
    node = cluster.get_nodes("server")[process_index]
    connection_count = OPEN_LOOP_CONNECTIONS if rate else CLOSED_LOOP_CONNECTIONS
    interval_s = connection_count * BATCH_SIZE / rate if rate else 0

    async def drive_connections() -> Counter[str]:
        tasks = [
            drive_connection(cluster, node, f"{process_index}:{index}", duration_s, interval_s)
            for index in range(connection_count)
        ]
        return sum(await asyncio.gather(*tasks), Counter())

    return asyncio.run(drive_connections())


def run_load(cluster_path: Path, duration_s: float, rate: float = 0) -> Counter[str]:
    with ProcessPoolExecutor(PROCESS_COUNT, multiprocessing.get_context("spawn")) as pool:
        futures = [
            pool.submit(generate_load, cluster_path, index, duration_s, rate / PROCESS_COUNT)
            for index in range(PROCESS_COUNT)
        ]
        return sum((future.result() for future in futures), Counter())


def overload_cluster(injector: Injector) -> None:
    record, cluster_path = injector.session.record, injector.cluster.file.path
    run_load(cluster_path, 10)  # Warms up the JIT compiler.
    sustainable_rate = run_load(cluster_path, 10)["OK"] / 10
    with injector.record_fault("twice the sustainable write rate", []):
        begin_s = time.monotonic()
        counts = run_load(cluster_path, 30, 2 * sustainable_rate)
        end_s = time.monotonic()
    memory_mib = injector.cluster.get_peak_memory_mib()
    print(
        f"overload: sustainable {sustainable_rate:.0f} writes/s; in {end_s - begin_s:.0f} s {dict(counts)}; peak RSS {memory_mib} MiB"
    )
    stops = [each for each in record.attempts if each.kind == "stop" and begin_s < each.begin_s and each.end_s < end_s]
    record.add_expectation("overload", "a stop returned ok", any(each.status == "ok" for each in stops), True)
    blocked_count = counts.pop(BLOCKED, 0)
    # Each write that was sent within the 30 s has one reply.
    offered_rate = counts.total() / 30
    record.add_expectation(
        "overload",
        f"the offered {offered_rate:.0f} writes/s were an overload, or a router stopped reading them",
        offered_rate >= 1.8 * sustainable_rate or blocked_count > 0,
        True,
    )
    acknowledged_rate = counts["OK"] / (end_s - begin_s)
    record.add_expectation(
        "overload", "load was shed or slowed", counts["OVERLOADED"] > 0 or acknowledged_rate < 1.8 * sustainable_rate, True
    )
    record.add_expectation(
        "overload", "undocumented replies", sorted(counts.keys() - {"OK", "OVERLOADED", "UNAVAILABLE", "UNKNOWN"}), []
    )
    record.add_expectation(
        "overload",
        f"peak RSS of {memory_mib} MiB is within {MEMORY_LIMIT_MIB} MiB",
        memory_mib <= MEMORY_LIMIT_MIB,
        True,
    )
