"""`recover --coordinators` keeps every acknowledged row and one owner for each chunk, in any order of its steps.

RECOVERY_SEED and RECOVERY_COUNT select other and longer runs.
"""

import json
import os
import random
import shutil
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from blackbox.record import Json
from regressions.cluster import Cluster
from regressions.verdicts import check_promise, poll_until, wait_until
from regressions.write_load import WriteLoad

RECOVERY_TIMEOUT_S = 120
Step = Callable[[], object]


def run_case(cluster: Cluster) -> None:
    rng = random.Random(int(os.environ.get("RECOVERY_SEED", "1")))
    coordinator_count, chunk_count = rng.choice([1, 3, 3, 3]), rng.choice([16, 2048])
    cluster.start_cluster(f"--coordinators {coordinator_count} --servers 4 --shards 4 --chunks {chunk_count}")
    cluster.write_rows(9000, 4000)
    load = WriteLoad(cluster)
    with load.run_in_background():
        check_backup(cluster, load)
        for number in range(int(os.environ.get("RECOVERY_COUNT", "2"))):
            Recovery(cluster, load, rng, number).run_steps()
        cluster.require_command("reshard --range 0%..100% --to 0 --wait")
    load.check_server("server-1")
    restore_into_new_cluster(cluster, load, check_backup(cluster, load))
    print(f"{load.acknowledged_write_count} acknowledged writes of {len(load.acknowledged_versions)} rows")


def restore_into_new_cluster(old_cluster: Cluster, load: WriteLoad, backup_id: str) -> None:
    """The new cluster loses its coordinators in the middle of the restore."""
    old_cluster.end_nodes(signal.SIGKILL, *old_cluster.list_names())
    cluster = load.cluster = Cluster(old_cluster.cli.launcher, old_cluster.scratch_directory / "restored")
    cluster.start_cluster("--coordinators 1 --servers 3 --shards 3")
    restore = ["restore", "--repository", str(old_cluster.scratch_directory / "repository"), "--backup", backup_id]
    with cluster.cli.start_command(*restore):
        wait_until(lambda: cluster.send_request("/v1/status")["restore"], "the restore's fence", 0.005)
        cluster.end_nodes(signal.SIGKILL, "coordinator-1")
    shutil.rmtree(cluster.get_node("coordinator-1").data_directory)
    cluster.start_node("coordinator-1")
    reply = cluster.require_command("recover --coordinators --timeout 90s").reply or {}
    print("during a restore:", reply)
    if reply["restore_unfinished"]:
        check_promise(not cluster.can_read_row(), "the recovery has lifted the fence of an unfinished restore")
        cluster.cli.require_success(*restore)
    load.check_server("server-1")


def check_backup(cluster: Cluster, load: WriteLoad) -> str:
    """Returns the id of a new backup. All share one repository, so an incremental one would span a recovery."""
    minimum_versions = dict(load.acknowledged_versions)
    repository, output = cluster.scratch_directory / "repository", cluster.scratch_directory / "rows.jsonl"
    backup = cluster.require_command("backup --repository", repository).reply or {}
    output.unlink(missing_ok=True)
    cluster.require_command("export --repository", repository, "--backup", backup["backup"], "--output", output)
    rows = {row["key"]: row["value"] for row in map(json.loads, output.read_text().splitlines())}
    load.check_rows(rows, minimum_versions, f"backup {backup['backup']}")
    return str(backup["backup"])


class Recovery:
    """One loss of the coordinators' disks, and its recovery."""

    def __init__(self, cluster: Cluster, load: WriteLoad, rng: random.Random, number: int) -> None:
        self.cluster, self.load, self.rng = cluster, load, rng
        self.name = f"round-{number}"
        self.coordinators = cluster.list_names("coordinator")
        self.executor = ThreadPoolExecutor()

    def run_steps(self) -> None:
        old_disks = self.rng.choice([[], [], self.coordinators, self.coordinators, self.coordinators[1:]])
        self.copy_disks(old_disks, "old")
        self.run_step(partial(self.cluster.post_command, "/v1/stop", id=self.name))
        self.cluster.post_command("/v1/start", stop_id=self.name)
        activities: list[Step] = [self.begin_moves, self.begin_reshard, self.begin_split, self.begin_backup, self.add_shard]
        self.run_step(self.rng.choice(activities))
        self.cluster.end_nodes(self.rng.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]), *self.coordinators)
        print(f"{self.name}: old disks on {old_disks}, and the others are empty")
        for name in self.coordinators:
            self.get_directory(name).rename(self.get_copy(name, "lost"))
            if name in old_disks:
                self.get_copy(name, "old").rename(self.get_directory(name))
        faults: list[Step] = [self.kill_server, self.restart_servers, self.restart_coordinator, self.begin_command]
        steps = [*(partial(self.start_if_down, name) for name in self.coordinators), *self.rng.sample(faults, 2)]
        self.rng.shuffle(steps)
        later_faults = [*faults, self.return_lost_coordinator, self.lose_coordinators_again, self.pause_server]
        for step in [*steps, self.interrupt_command, *self.rng.sample(later_faults, 3)]:
            self.run_step(step)
        self.check_result(self.finish_recovery())

    def run_step(self, step: Step) -> None:
        name = f"{step.func.__name__}{step.args}" if isinstance(step, partial) else step.__name__
        print(time.strftime("%T"), self.name, name, flush=True)
        step()

    def get_directory(self, name: str) -> Path:
        return self.cluster.get_node(name).data_directory

    def get_copy(self, name: str, age: str) -> Path:
        return self.cluster.scratch_directory / f"{self.name}-{name}-{age}"

    def copy_disks(self, names: list[str], age: str) -> None:
        self.cluster.end_nodes(signal.SIGKILL, *names)
        for name in names:
            shutil.copytree(self.get_directory(name), self.get_copy(name, age))
            self.cluster.start_node(name)

    def start_if_down(self, name: str) -> None:
        if self.cluster.find_pid(name) is None:
            self.cluster.start_node(name)
            wait_until(lambda: self.read_node(name), f"the start of {name}")

    def read_node(self, name: str) -> Json | None:
        return self.cluster.http.send_request(self.cluster.get_node(name), "/v1/node")[1]

    def await_node(self, name: str) -> Json:
        node: Json = {}

        def read_into_node() -> bool:
            node.update(self.read_node(name) or {})
            return bool(node)

        wait_until(read_into_node, f"an answer of {name}")
        return node

    def read_history_ids(self, names: list[str]) -> list[object]:
        return [(self.read_node(name) or {}).get("history_id") for name in names]

    def begin_moves(self) -> None:
        self.cluster.require_command(f"reshard --id {self.name}-job --range 0%..100% --to {self.rng.randrange(4)} --wait")
        committed_count = self.cluster.send_request("/v1/status")["moves_committed"]
        self.cluster.post_command(f"/v1/rules/{self.name}-job/remove")
        wait_until(lambda: self.cluster.send_request("/v1/status")["moves_committed"] > committed_count, "a commit", 0.005)

    def begin_reshard(self) -> None:
        job = f"{self.name}-job"
        self.cluster.post_command("/v1/jobs", id=job, kind="reshard", range="0%..100%", to=[self.rng.randrange(4)])
        wait_until(lambda: not self.cluster.is_job_running(job), "the reshard's commit", 0.005)

    def begin_split(self) -> None:
        chunk_count = self.cluster.send_request("/v1/status")["chunk_count"]
        self.cluster.post_command("/v1/settings", split_chunk_bytes=max(1 << 20, 30_000_000 // chunk_count))
        poll_until(lambda: self.cluster.send_request("/v1/status")["chunk_count"] > chunk_count, 2, 0.005)

    def begin_backup(self) -> None:
        self.executor.submit(self.cluster.run_command, "backup --repository", self.cluster.scratch_directory / "repository")
        poll_until(lambda: self.cluster.send_request("/v1/status")["holds"], 10, 0.005)

    def add_shard(self) -> None:
        self.cluster.post_command("/v1/shards", count=1)

    def kill_server(self) -> None:
        if self.cluster.find_pid("server-4"):
            self.cluster.end_nodes(signal.SIGKILL, "server-4")

    def restart_servers(self) -> None:
        names = self.cluster.list_names("server")
        self.cluster.end_nodes(self.rng.choice([signal.SIGKILL, signal.SIGTERM]), *filter(self.cluster.find_pid, names))
        for name in self.rng.sample(names, len(names)):
            self.start_if_down(name)

    def restart_coordinator(self) -> None:
        name = self.rng.choice(self.coordinators)
        self.cluster.end_nodes(signal.SIGKILL, *filter(self.cluster.find_pid, [name]))
        self.start_if_down(name)

    def return_lost_coordinator(self) -> None:
        name = self.rng.choice(self.coordinators)
        if len(self.coordinators) > 1 and self.get_copy(name, "lost").exists():
            self.empty_coordinators([name])
            self.get_copy(name, "lost").rename(self.get_directory(name))
            self.start_if_down(name)

    def lose_coordinators_again(self) -> None:
        """A server that misses two recoveries must be emptied, so all of them first catch up."""
        servers = self.cluster.list_names("server")
        for name in servers:
            self.start_if_down(name)
        poll_until(lambda: len(set(self.read_history_ids(self.cluster.list_names()))) == 1, 6)
        self.restart_empty(self.coordinators)

    def pause_server(self) -> None:
        if self.cluster.find_pid("server-3"):
            self.cluster.signal_node("server-3", signal.SIGSTOP)
            self.cluster.run_command("recover --coordinators --timeout 8s")
            self.cluster.signal_node("server-3", signal.SIGCONT)

    def restart_empty(self, names: list[str]) -> None:
        self.empty_coordinators(names)
        for name in names:
            self.start_if_down(name)

    def empty_coordinators(self, names: list[str]) -> None:
        self.cluster.end_nodes(signal.SIGKILL, *filter(self.cluster.find_pid, names))
        for name in names:
            shutil.rmtree(self.get_directory(name), ignore_errors=True)

    def interrupt_command(self) -> None:
        """Kills the command as soon as a coordinator has changed its history."""
        history_ids = self.read_history_ids(self.coordinators)
        with self.cluster.cli.start_command("recover", "--coordinators"):
            poll_until(lambda: self.read_history_ids(self.coordinators) != history_ids, 8, 0.01)

    def begin_command(self) -> None:
        self.executor.submit(self.cluster.run_command, "recover --coordinators --timeout 15s")

    def finish_recovery(self) -> Json:
        """Does what the command's own messages say. Returns its last reply."""
        deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S
        while (result := self.cluster.run_command("recover --coordinators --timeout 15s")).exit_code != 0:
            reason = (result.reply or {})["outcome"]["reason"]
            print(f"  exit {result.exit_code}: {reason}", flush=True)
            check_promise(time.monotonic() < deadline_s, f"{self.name}: the recovery does not finish: {reason}")
            if "nothing to recover" in reason:
                return {"held": False}
            if "empty the data directories of all" in reason or "then empty them" in reason:
                self.restart_empty(self.coordinators)
            elif "start their servers" in reason.lower():
                self.start_if_down("server-4")
        print(" ", result.reply, flush=True)
        return result.reply or {}

    def check_result(self, reply: Json) -> None:
        cluster = self.cluster
        self.executor.shutdown()
        self.load.check_server("server-2")
        status = cluster.send_request("/v1/status")
        if reply["held"]:
            check_promise(status["map_version"] == reply["map_version"], f"the map changed under the hold: {status}")
            self.check_owners()
            exit_code = cluster.run_command("start --stop-id", self.name).exit_code
            check_promise(exit_code == 3, f"the start of a stop from before the recovery exited {exit_code}")
            cluster.require_command("start --stop-id", reply["stop_id"])
        else:
            exit_code = cluster.run_command("outcome", self.name).exit_code
            check_promise(exit_code == 0, f"nothing was recovered, but the stop {self.name} is lost")
        outdated = [name for name in self.coordinators if self.await_node(name).get("history_id") != status["history_id"]]
        self.run_step(partial(self.restart_empty, outdated))
        for name in cluster.list_names():
            self.start_if_down(name)
        cluster.wait_until_healthy()
        self.load.check_server("server-4")
        check_backup(cluster, self.load)

    def check_owners(self) -> None:
        claims = sorted(
            (chunk["start"], chunk["end"], shard["shard"])
            for shard in self.cluster.get_shards()
            if shard["status"] != "forming"
            for chunk in self.cluster.send_request(f"/v1/shards/{shard['shard']}/chunks")["chunks"]
        )
        chunks = self.cluster.send_request("/v1/map?limit=10000")["chunks"]
        expected = [(chunk["start"], chunk["end"], chunk["owner"]) for chunk in chunks]
        check_promise(claims == expected, f"the shards and the map differ in {sorted({*claims} ^ {*expected})[:5]}")
