"""The operator's phases. Between them a hold keeps the chunks where they are."""

import itertools
import json
import signal
import subprocess
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

from blackbox.record import Json
from machines.load import start_commands, wait_for_bench
from machines.machine import Machine, wait_until
from machines.store import REPOSITORY

HOLD = "measurement"
REQUEST_TIMEOUT_S = 60
PLANNING_DELAY_S = 2
REPAIR_TIMEOUT_S = 5
ABORTED_PROGRESS = 0.2
COPIED_PROGRESS = 0.98
MAX_STOP_GAP_S = 8
MIN_MOVE_COUNT = 100
MAX_IDLE_POLL_COUNT = 3
SCHEDULE_INTERVAL = "1m"
DRAIN_COUNT = 64


class Operator:
    def __init__(self, machine: Machine, duration_s: int, timeout_s: int, reshard_range: str) -> None:
        self.machine = machine
        self.duration_s = duration_s
        self.timeout_s = timeout_s
        self.reshard_range = reshard_range

    def send_request(self, path: str, body: Json | None = None) -> Json:
        """Retries across the coordinators until the outcome is definite."""
        deadline_s = time.monotonic() + REQUEST_TIMEOUT_S
        while time.monotonic() < deadline_s:
            for node in self.machine.cluster.get_nodes("coordinator"):
                code, reply = self.machine.http.send_request(node, path, body, timeout_s=10)
                if code == 200 and reply is not None:
                    return reply
                if code not in (None, 503):
                    raise RuntimeError(f"{path} returned {code}: {reply}")
            time.sleep(0.1)
        raise TimeoutError(f"{path} had no definite reply within {REQUEST_TIMEOUT_S} s")

    def send_command(self, path: str, **fields: object) -> Json:
        return self.send_request(path, {"id": uuid.uuid4().hex, **fields})

    def run_cli(self, *arguments: str) -> Any:
        command = [str(self.machine.launcher), *arguments, "--json"]
        environment = self.machine.get_environment()
        process = subprocess.run(command, check=False, capture_output=True, text=True, env=environment, timeout=self.timeout_s)
        if process.returncode != 0:
            raise RuntimeError(f"{arguments} exited {process.returncode}: {process.stdout[-1000:]}{process.stderr[-1000:]}")
        self.machine.record_event("command", arguments=arguments, stderr=process.stderr[-4000:])
        return json.loads(process.stdout)

    def get_status(self) -> Json:
        return self.send_request("/v1/status")

    def wait_for_status(self, description: str, condition: Callable[[Json], object]) -> None:
        wait_until(description, lambda: condition(self.get_status()), self.timeout_s, 1)

    @contextmanager
    def release_holds(self) -> Iterator[None]:
        for hold in self.get_status()["holds"]:
            self.send_command("/v1/start", stop_id=hold["stop_id"])
        try:
            yield
        finally:
            self.send_command("/v1/stop", hold=HOLD)

    def run_phase(self, name: str) -> Json:
        """Records the phase, also if it fails."""
        result: Json = {"start": time.time()}
        try:
            result |= PHASES[name](self) or {}
        except (RuntimeError, TimeoutError, subprocess.TimeoutExpired) as error:
            result["error"] = str(error)
        result["end"] = time.time()
        self.machine.record_event("phase", name=name, **result)
        self.record_placement()
        return result

    def record_placement(self) -> None:
        shards = self.send_request("/v1/shards")["shards"]
        names = "shard", "leader", "replicas", "chunk_count", "byte_count"
        placement = [{name: shard[name] for name in names} for shard in shards]
        self.machine.record_event("placement", shards=placement, bytes_moved=self.get_status()["bytes_moved"])

    def record_history(self) -> None:
        """Records who owned which positions when, for tracing slow writes."""
        changes: list[Json] = []
        page = self.send_request("/v1/history?limit=10000")
        while changes.extend(page["changes"]) or page["next"]:
            page = self.send_request(f"/v1/history?limit=10000&cursor={page['next']}")
        runs: list[Json] = []
        for owner, group in itertools.groupby(self.read_chunks(), lambda chunk: chunk["owner"]):
            chunks = list(group)
            runs.append({"start": chunks[0]["start"], "end": chunks[-1]["end"], "owner": owner})
        self.machine.record_event("history", changes=changes, runs=runs)

    def read_chunks(self) -> Iterator[Json]:
        page = self.send_request("/v1/map?limit=10000")
        yield from page["chunks"]
        while page["next"]:
            page = self.send_request(f"/v1/map?limit=10000&from={page['next']}")
            yield from page["chunks"]

    def wait_for_health(self) -> None:
        """Waits until `health` passes and no node is down."""

        def is_healthy() -> bool:
            nodes = self.machine.cluster.get_nodes("coordinator")
            codes = (self.machine.http.send_request(node, "/v1/health", timeout_s=10)[0] for node in nodes)
            return next((code for code in codes if code in (200, 409)), None) == 200 and not self.get_status()["down_nodes"]

        wait_until("the cluster is healthy", is_healthy, self.timeout_s, 1)

    def wait_for_start(self) -> None:
        self.wait_for_health()
        # `shardfence bench` releases no hold of this name.
        self.send_command("/v1/stop", hold=HOLD)

    def run_stopped(self) -> None:
        time.sleep(self.duration_s)

    def run_rebalance(self) -> None:
        self.remove_rules()
        with self.release_holds():
            time.sleep(PLANNING_DELAY_S)
            self.wait_for_balance()

    def wait_for_balance(self) -> None:
        self.wait_for_status("the cluster is balanced", lambda status: status["balanced"] and not status["moves_in_flight"])

    def remove_rules(self) -> None:
        for rule in {rule["id"] for rule in self.send_request("/v1/rules")["rules"]}:
            self.send_command(f"/v1/rules/{rule}/remove")

    def begin_reshard(self) -> str:
        """Moves the chunks of --range to the initial shards."""
        targets = list(range(self.machine.layout.initial_shard_count))
        return str(self.send_command("/v1/jobs", kind="reshard", range=self.reshard_range, to=targets)["id"])

    def run_reshard(self) -> None:
        job = self.begin_reshard()
        with self.release_holds():
            try:
                wait_until("the reshard has committed", lambda: self.get_job_state(job) == "committed", self.timeout_s)
            except TimeoutError:
                self.send_command(f"/v1/jobs/{job}/abort")
                raise

    def get_job_state(self, job: str) -> str:
        return str(self.send_request(f"/v1/jobs/{job}")["state"])

    def get_job_progress(self, job: str) -> float:
        progress = self.send_request(f"/v1/jobs/{job}")["progress"]
        return float(progress["chunks_done"] / max(1, progress["chunks_total"]))

    def run_abort(self) -> Json:
        job = self.begin_reshard()
        with self.release_holds():
            wait_until("a fifth of the reshard is copied", lambda: self.get_job_progress(job) > ABORTED_PROGRESS, self.timeout_s)
            start_s = time.monotonic()
            self.send_command(f"/v1/jobs/{job}/abort")
            return {"abort_ms": round((time.monotonic() - start_s) * 1000), "state": self.get_job_state(job)}

    def run_stops(self) -> Json:
        """Keeps chunks moving: whenever the balancer runs out of moves, a reshard takes the chunks back."""
        self.remove_rules()
        with self.release_holds():
            start_commands(self.machine, self.duration_s, "stops")
            deadline_s = time.monotonic() + self.duration_s
            job: str | None = None
            idle_poll_count = 0
            while time.monotonic() < deadline_s:
                time.sleep(1)
                status = self.get_status()
                if not status["holds"]:
                    idle_poll_count = idle_poll_count + 1 if status["moves_in_flight"] < MIN_MOVE_COUNT else 0
                if job and self.get_job_progress(job) > COPIED_PROGRESS:
                    self.pause_stops(job)
                if job and self.get_job_state(job) == "committed":
                    self.remove_rules()
                    job, idle_poll_count = None, 0
                elif not job and idle_poll_count >= MAX_IDLE_POLL_COUNT:
                    job = self.begin_reshard()
            result = wait_for_bench(self.machine)
            if job:
                # `too_late` is as good.
                with suppress(RuntimeError):
                    self.send_command(f"/v1/jobs/{job}/abort")
            return result

    def pause_stops(self, job: str) -> None:
        """Pauses `bench` just after one of its starts, because the time between two stops is too short for the commit of `job`."""

        def is_held() -> bool:
            return bool(self.send_request("/v1/status?brief=true")["holds"])

        with suppress(TimeoutError):
            wait_until("a stop is in effect", is_held, 1, 0.01)
            wait_until("that stop is released", lambda: not is_held(), 1, 0.01)
            self.machine.send_signal("bench", signal.SIGSTOP)
            try:
                wait_until("the reshard has committed", lambda: is_held() or self.get_job_state(job) == "committed", MAX_STOP_GAP_S, 0.1)
            finally:
                self.machine.send_signal("bench", signal.SIGCONT)

    def run_aborts(self) -> Json:
        self.remove_rules()
        with self.release_holds():
            start_commands(self.machine, self.duration_s, "aborts")
            return wait_for_bench(self.machine)

    def run_drains(self) -> Json:
        """Drains the last shards, all at once. Aborts the jobs that outlast --duration."""
        shards = self.send_request("/v1/shards")["shards"][-DRAIN_COUNT:]
        jobs = [self.send_command("/v1/jobs", kind="drain", shard=shard["shard"])["id"] for shard in shards]
        with self.release_holds():
            start_s = time.monotonic()
            with suppress(TimeoutError):
                wait_until("the drains have ended", lambda: not self.send_request("/v1/status")["active_jobs"], self.duration_s)
            elapsed_s = time.monotonic() - start_s
        states = [self.send_request(f"/v1/jobs/{job}") for job in jobs]
        unfinished_jobs = [job for job, state in zip(jobs, states) if state["state"] != "committed"]
        for job in unfinished_jobs:
            self.send_command(f"/v1/jobs/{job}/abort")
        chunk_count = sum(state["progress"]["chunks_done"] for state in states)
        return {"chunk_count": chunk_count, "chunks_per_s": round(chunk_count / elapsed_s), "unfinished_count": len(unfinished_jobs)}

    def run_backup(self) -> Json:
        return {"output": self.run_cli("backup", "--repository", REPOSITORY)}

    def run_schedule(self) -> Json:
        """Lets the cluster back up, verify and prune by itself, and records the schedule's state every second."""
        self.run_cli("backup", "schedule", "--repository", REPOSITORY, "--every", SCHEDULE_INTERVAL, "--keep", "2")
        for _ in range(self.duration_s):
            time.sleep(1)
            status = self.get_status()
            self.machine.record_event("schedule", state=status["backup_schedule"], jobs=status["active_jobs"])
        self.run_cli("backup", "schedule", "--off")
        return {"schedule": status["backup_schedule"]}

    def wait_for_jobs(self) -> None:
        self.wait_for_status("no job is active", lambda status: not status["active_jobs"])

    def run_verify(self) -> Json:
        return {"output": self.run_cli("verify", "--new", "--repository", REPOSITORY)}

    def run_merge(self) -> Json:
        return {"output": self.run_cli("backup", "merge", "--all", "--repository", REPOSITORY)}

    def run_prune(self) -> Json:
        return {"output": self.run_cli("backup", "prune", "--keep", "1", "--repository", REPOSITORY)}

    def run_restore(self) -> Json:
        return {"output": self.run_cli("restore", "--repository", REPOSITORY)}

    def run_repair(self) -> Json:
        """Waits until the first server, which the stage `silence` pauses, has lost its replicas and all shards have a spare."""
        lost_name = self.machine.cluster.get_nodes("server")[0].name
        self.send_command("/v1/settings", repair_timeout_ms=REPAIR_TIMEOUT_S * 1000)
        lost_bytes = sum(shard["byte_count"] for shard in self.send_request("/v1/shards")["shards"] if lost_name in shard["replicas"])
        self.wait_for_status(f"{lost_name} is down", lambda status: lost_name in status["down_nodes"])
        start_unix_s = time.time()

        def is_repaired() -> bool:
            shards = self.send_request("/v1/shards")["shards"]
            return all(lost_name not in shard["replicas"] and shard["spare_replica_count"] >= 1 for shard in shards)

        wait_until(f"the replicas of {lost_name} are rebuilt", is_repaired, self.timeout_s, 1)
        self.send_command("/v1/settings", repair_timeout_ms=60_000)
        return {"start": start_unix_s - PLANNING_DELAY_S, "lost_bytes": lost_bytes}

    def run_death(self) -> Json:
        """A rebalance, during which the stage `silence` must pause the first server."""
        self.remove_rules()
        with self.release_holds():
            repair = self.run_repair()
            repaired_unix_s = time.time()
            self.wait_for_balance()
            return {"repair_s": round(repaired_unix_s - repair["start"], 1)}

    def wait_for_recovery(self) -> None:
        """Follows the stage `start` after a power cut."""
        self.wait_for_status("every shard serves", lambda status: not status["unavailable_shard_count"] and not status["waiting_groups"])


PHASES: dict[str, Callable[[Operator], Json | None]] = {
    "start": Operator.wait_for_start,
    "stopped": Operator.run_stopped,
    "rebalance": Operator.run_rebalance,
    "abort": Operator.run_abort,
    "reshard": Operator.run_reshard,
    "stops": Operator.run_stops,
    "aborts": Operator.run_aborts,
    "drains": Operator.run_drains,
    "backup": Operator.run_backup,
    "schedule": Operator.run_schedule,
    "idle": Operator.wait_for_jobs,
    "verify": Operator.run_verify,
    "merge": Operator.run_merge,
    "prune": Operator.run_prune,
    "repair": Operator.run_repair,
    "death": Operator.run_death,
    "recovery": Operator.wait_for_recovery,
    "health": Operator.wait_for_health,
    "restore": Operator.run_restore,
    "history": Operator.record_history,
}
