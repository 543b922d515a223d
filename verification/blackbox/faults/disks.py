"""Old, empty, corrupt and full disks."""

import errno
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from blackbox.clients.cluster_file import Node
from blackbox.faults.injector import Injector
from blackbox.faults.store_replacements import UNUSABLE_STORES_MESSAGE

FULL_DISK_S = 20  # Longer than the interval between flushes.
LOG_BLOCKING_TIMEOUT_S = 3
QUEUED_STOP_COUNT = 100  # Their log entries take several blocks.
SEGMENT_HEADER_BYTES = 16 << 10  # The slots, which nothing reads in a finished segment.
TMPFS_SIZE = "1000m"
NEARLY_FULL_FREE_BYTES = 24 << 20  # Below half of the reserve, which is a twentieth of the tmpfs.


def replace_disk(injector: Injector, role: str, kind: str) -> None:
    """Gives one replica an old or empty disk while the only other copy of recent writes is unreachable.

    `lagging` misses the writes that `faulty_node` and `intact_node` acknowledge. Then `faulty_node` loses them and
    `intact_node` is paused. If `faulty_node` and `lagging` formed a quorum, those writes would be lost.
    """
    cluster = injector.cluster
    faulty_node, lagging, intact_node = nodes = injector.random.sample(cluster.file.get_nodes(role), 3)
    image = cluster.directory / "old-disk"
    if kind == "old":
        with injector.record_fault(f"kill -9 of a {role} to copy its disk", [faulty_node]):
            cluster.end_nodes([faulty_node])
            shutil.copytree(faulty_node.data_directory, image)
            cluster.start_node(faulty_node)
    with injector.record_fault(f"{kind} disk of a {role}, with its peers down in turn", nodes):
        cluster.end_nodes([lagging])
        injector.wait_for_traffic()
        for _ in range(3):
            injector.stop_and_start([lagging])
        cluster.send_signal(intact_node, signal.SIGSTOP)
        cluster.end_nodes([faulty_node])
        shutil.rmtree(faulty_node.data_directory)
        if kind == "old":
            image.rename(faulty_node.data_directory)
        for node in (faulty_node, lagging):
            cluster.start_node(node)
        for node in (faulty_node, lagging):
            injector.wait_until(
                f"{node.name} to listen", lambda: injector.session.api.send_request(node, "/v1/node")[0]
            )
        time.sleep(4)
        _, reply = injector.session.api.send_request(faulty_node, "/v1/node")
        injector.session.record.add_expectation(
            "recovery", f"groups led by {faulty_node.name}", reply and reply["leader_count"], 0
        )
        cluster.send_signal(intact_node, signal.SIGCONT)


def empty_disk(injector: Injector, role: str) -> None:
    empty_node_disk(injector, injector.choose_node(role))


def empty_node_disk(injector: Injector, node: Node) -> None:
    with injector.record_fault(f"empty disk of a {node.role}", [node]):
        injector.cluster.end_nodes([node])
        shutil.rmtree(node.data_directory)
        injector.cluster.start_node(node)


def list_segments(node: Node) -> list[Path]:
    """Returns the log segments of `node`, oldest first."""
    return sorted((node.data_directory / "log").glob("*.log"), key=get_segment_number)


def get_segment_number(path: Path) -> int:
    return int(path.name.partition("-")[0], 16)


def wait_for_segment_reuse(injector: Injector) -> None:
    """Waits until a server has freed its first log segment, and has then begun two more."""
    node = injector.choose_node("server")
    first_segment = list_segments(node)[0]
    injector.wait_until(f"{node.name} to free {first_segment.name}", lambda: not first_segment.exists())
    number = get_segment_number(list_segments(node)[-1]) + 2
    injector.wait_until(f"log segment {number}", lambda: get_segment_number(list_segments(node)[-1]) >= number)


def corrupt_log(injector: Injector) -> None:
    """Flips one bit in each finished log segment. The node must report that, use none of its log, and recover by itself."""
    cluster, node = injector.cluster, injector.choose_node("server")
    injector.wait_until(f"three log segments on {node.name}", lambda: len(list_segments(node)) >= 3)
    with injector.record_fault("corrupt log of a server", [node]):
        cluster.end_nodes([node])
        for path in list_segments(node)[:-1]:
            content = bytearray(path.read_bytes())
            content[SEGMENT_HEADER_BYTES + injector.random.randrange((len(content) - SEGMENT_HEADER_BYTES) // 2)] ^= 1
            path.write_bytes(content)
        cluster.allowed_replacements[node.name, UNUSABLE_STORES_MESSAGE] += 1
        old_segments = list_segments(node)
        log_path = cluster.directory / f"{node.name}.log"
        log_length = len(log_path.read_text())
        cluster.start_node(node)
        injector.wait_until(f"{node.name} to listen", lambda: injector.session.api.send_request(node, "/v1/node")[0])
        log = log_path.read_text()[log_length:]
        injector.session.record.add_expectation(
            "corruption",
            "messages, and old segments in use",
            ["corrupt" in log and UNUSABLE_STORES_MESSAGE in log, sum(path.exists() for path in old_segments)],
            [True, 0],
        )


def mount_tmpfs(directory: Path, cleanup: ExitStack) -> None:
    command = ["mount", "-t", "tmpfs", "-o", f"size={TMPFS_SIZE}", "tmpfs", str(directory)]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"scenario full-disk needs permission to mount a tmpfs: {result.stderr.strip()}")
    cleanup.callback(subprocess.run, ["umount", "--lazy", str(directory)], check=True)


def fill_file_system(filler: Path) -> None:
    try:
        with filler.open("ab", buffering=0) as output:
            while True:
                output.write(bytes(2**20))
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise


def move_to_tmpfs(injector: Injector, node: Node, cleanup: ExitStack) -> Path:
    cluster = injector.cluster
    mount_point = cluster.directory / f"{node.name}-tmpfs"
    mount_point.mkdir()
    mount_tmpfs(mount_point, cleanup)
    with injector.record_fault(f"kill -9 of a {node.role} to move its disk", [node]):
        cluster.end_nodes([node])
        node.data_directory.symlink_to(shutil.move(node.data_directory, mount_point))
        cluster.start_node(node)
    return mount_point


def nearly_fill_disk(injector: Injector, cleanup: ExitStack) -> None:
    """A server that leads shards must hand them over, after which no write may be refused."""
    session, servers = injector.session, injector.cluster.file.get_nodes("server")
    node = injector.random.choice([each for each in servers if not each.data_directory.is_symlink()])
    filler = move_to_tmpfs(injector, node, cleanup) / "filler"

    def get_leader_count() -> int | None:
        _, reply = session.api.send_request(node, "/v1/node")
        return reply["leader_count"] if reply else None

    injector.wait_until(f"{node.name} to lead a shard", get_leader_count)
    with injector.record_fault("nearly full disk of a server", []):
        filler.write_bytes(bytes(shutil.disk_usage(filler.parent).free - NEARLY_FULL_FREE_BYTES))
        injector.wait_until(f"{node.name} to hand over its shards", lambda: get_leader_count() == 0)
        handover_s = time.monotonic()
        time.sleep(8)  # A preferred leader would get its shards back after 3 s.
        injector.wait_for_traffic()
        errors = {each.error for each in session.record.operations if each.error and each.begin_s > handover_s}
        session.record.add_expectation("full-disk", "error replies after the handover", sorted(errors)[:5], [])
        filler.unlink()


def try_blocking_log(injector: Injector, node: Node, filler: Path) -> bool:
    """Fills the disk of `node` so that its log's next write fails. Returns False, and frees the space, if none does.

    A node that notices a full disk gets no more entries. So the disk fills during a pause in which entries queue up, and
    the log loses its preallocated blocks. That does not suffice if the newest segment is a recycled file.
    """
    cluster = injector.cluster
    injector.wait_until("health to pass", lambda: injector.session.try_query("/v1/health"))
    cluster.send_signal(node, signal.SIGSTOP)
    for _ in range(QUEUED_STOP_COUNT):
        injector.stop_and_start([node])
    for path in (node.data_directory / "log").glob("*.free"):
        path.write_bytes(b"")
    subprocess.run(["fallocate", "--dig-holes", str(list_segments(node)[-1])], check=True)
    fill_file_system(filler)
    cluster.send_signal(node, signal.SIGCONT)
    end_s = time.monotonic() + LOG_BLOCKING_TIMEOUT_S
    while time.monotonic() < end_s:
        fill_file_system(filler)
        if is_log_blocked(injector, node):
            return True
    filler.unlink()
    return False


def is_log_blocked(injector: Injector, node: Node) -> bool:
    log = (injector.cluster.directory / f"{node.name}.log").read_text()
    return log.rfind("the log is blocked") > log.rfind("the log is writable again")


def fill_disk(injector: Injector, role: str, cleanup: ExitStack) -> None:
    """Fills a node's disk until its log cannot grow. It must stay up, not count as usable, and recover with space."""
    session, node = injector.session, injector.choose_node(role)
    filler = move_to_tmpfs(injector, node, cleanup) / "filler"

    def keep_full_until(end_s: float) -> bool:
        fill_file_system(filler)
        return time.monotonic() > end_s

    def is_unhealthy() -> bool:
        fill_file_system(filler)
        return session.api.send_request(session.choose_node(), "/v1/health")[0] == 409

    with injector.record_fault(f"full disk of a {role}", [node]):
        injector.wait_until(f"the log of {node.name} to be blocked", lambda: try_blocking_log(injector, node, filler))
        end_s = time.monotonic() + FULL_DISK_S
        injector.wait_until(f"{FULL_DISK_S} s", lambda: keep_full_until(end_s))
        injector.wait_until(f"health to fail for {node.name}", is_unhealthy)
        injector.stop_and_start([node])
        injector.wait_for_traffic()
        exit_code = injector.cluster.processes[node.name].poll()
        session.record.add_expectation("full-disk", f"exit code of {node.name}", exit_code, None)
        filler.unlink()
        injector.wait_until("health to pass", lambda: session.try_query("/v1/health"))
