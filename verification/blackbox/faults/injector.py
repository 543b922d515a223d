"""Process faults, and the health condition that separates one fault from the next."""

import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from blackbox.clients.cluster_file import Node
from blackbox.faults.diverged_logs import list_diverged_nodes
from blackbox.faults.local_cluster import REPLICA_COUNT, LocalCluster
from blackbox.faults.store_replacements import list_unexpected_replacements
from blackbox.record import Fault
from blackbox.session import LIVENESS_TIMEOUT_S, POLL_INTERVAL_S, LivenessError, Session

SIGTERM_LIMIT_S = 8.0
QUORUM_PAUSE_S = 11


class Injector:
    def __init__(self, session: Session, cluster: LocalCluster) -> None:
        self.session = session
        self.cluster = cluster
        self.random = session.create_random("faults")

    def wait_until(self, description: str, is_satisfied: Callable[[], object]) -> None:
        """Unlike Session.wait_until it fails if a node has exited, and reports the cluster's state on a timeout."""
        deadline_s = time.monotonic() + LIVENESS_TIMEOUT_S
        while not is_satisfied():
            self.cluster.require_running()
            if time.monotonic() > deadline_s:
                state = [self.session.try_query(path) for path in ("/v1/status", "/v1/shards")]
                raise LivenessError(f"timed out waiting for {description}: {state}")
            time.sleep(POLL_INTERVAL_S)

    def is_healthy(self) -> bool:
        """Whether every running node answers, no group waits, and every shard has a leader and all replicas."""
        for node in self.cluster.file.nodes:
            if node.name in self.cluster.processes:
                code, reply = self.session.api.send_request(node, "/v1/node")
                if code != 200 or not reply or reply["waiting_groups"] or not reply["replica_count"]:
                    return False
        status, shards = self.session.try_query("/v1/status"), self.session.try_query("/v1/shards")
        if not status or not shards or status["waiting_groups"]:
            return False
        serving = [shard for shard in shards["shards"] if shard["status"] != "retired"]
        return all(shard["leader"] and shard["live_replica_count"] >= REPLICA_COUNT for shard in serving)

    def wait_for_traffic(self, write_count: int = 300) -> None:
        operations = self.session.record.operations
        first = len(operations)
        self.wait_until(
            f"{write_count} acknowledged writes",
            lambda: sum(each.status == "ok" and each.value is not None for each in operations[first:]) >= write_count,
        )

    @contextmanager
    def record_fault(self, name: str, nodes: list[Node]) -> Iterator[None]:
        """The body injects the fault and removes it. Then the cluster must become healthy."""
        begin_s = time.monotonic()
        yield
        removed_s = time.monotonic()
        self.wait_until(f"recovery from {name}", self.is_healthy)
        end_s = time.monotonic()
        self.session.record.faults.append(Fault(name, [node.name for node in nodes], begin_s, end_s, end_s - removed_s))
        self.wait_for_traffic()

    def choose_node(self, role: str) -> Node:
        """Returns the coordinator leader or a random running server."""
        if role == "server":
            return self.random.choice(self.cluster.get_running_nodes(role))
        leader = self.session.run_query("/v1/status")["leader"]
        return next(node for node in self.cluster.file.nodes if node.name == leader)

    def stop_and_start(self, faulty_nodes: list[Node]) -> None:
        """Sends a stop just after a fault, to an unaffected node if there is one, and releases it."""
        session = self.session
        node = next((each for each in self.cluster.file.nodes if each not in faulty_nodes), None)
        stop = session.decide_command("stop", session.create_id("stop"), {"hold": "fault"}, node)
        session.decide_command("start", session.create_id("start"), {"stop_id": stop.id}, node)

    def restart_nodes(self, name: str, nodes: list[Node], downtime_s: float) -> None:
        with ThreadPoolExecutor(1) as pool, self.record_fault(name, nodes):
            self.cluster.end_nodes(nodes)
            stop = pool.submit(self.stop_and_start, nodes)
            time.sleep(downtime_s)
            for node in nodes:
                self.cluster.start_node(node)
        stop.result()

    def kill_node(self, role: str) -> None:
        self.restart_nodes(f"kill -9 of a {role}", [self.choose_node(role)], self.random.uniform(0.5, 3))

    def kill_all_nodes(self) -> None:
        self.restart_nodes("kill -9 of every process", self.cluster.file.nodes, 0)

    def pause_node(self, role: str) -> None:
        node = self.choose_node(role)
        with ThreadPoolExecutor(1) as pool, self.record_fault(f"SIGSTOP of a {role}", [node]):
            self.cluster.send_signal(node, signal.SIGSTOP)
            stop = pool.submit(self.stop_and_start, [node])
            time.sleep(self.random.uniform(2, 5))
            self.cluster.send_signal(node, signal.SIGCONT)
        stop.result()

    def pause_server_quorum(self) -> None:
        """Lasts longer than a router retries, so that writes end UNKNOWN or UNAVAILABLE."""
        nodes = self.random.sample(self.cluster.file.get_nodes("server"), 2)
        with self.record_fault(f"SIGSTOP of two servers for {QUORUM_PAUSE_S} s", nodes):
            for node in nodes:
                self.cluster.send_signal(node, signal.SIGSTOP)
            time.sleep(QUORUM_PAUSE_S)
            for node in nodes:
                self.cluster.send_signal(node, signal.SIGCONT)

    def restart_gracefully(self, node: Node) -> None:
        with self.record_fault(f"SIGTERM of a {node.role}", [node]):
            begin_s = time.monotonic()
            [exit_code] = self.cluster.end_nodes([node], signal.SIGTERM)
            duration_s = time.monotonic() - begin_s
            description = f"exit code of {node.name}, and whether {duration_s:.1f} s is within {SIGTERM_LIMIT_S} s"
            self.session.record.add_expectation(
                "sigterm", description, [exit_code, duration_s <= SIGTERM_LIMIT_S], [0, True]
            )
            self.cluster.start_node(node)

    def check_node_logs(self) -> None:
        cluster, record = self.cluster, self.session.record
        replaced_nodes = list_unexpected_replacements(cluster.directory, cluster.allowed_replacements)
        record.add_expectation("corruption", "nodes that replaced undamaged stores", replaced_nodes, [])
        diverged_nodes = list_diverged_nodes(cluster.directory)
        record.add_expectation("recovery", "nodes whose committed entries a leader lacked", diverged_nodes, [])
