"""Operators that stop, start, reshard, abort and repeat earlier ids."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from blackbox.record import Attempt, Json, Query
from blackbox.session import Session


class Operator:
    def __init__(self, session: Session, name: str) -> None:
        self.session = session
        self.hold = f"{session.prefix}-{name}"
        self.random = session.create_random(name)

    def decide_command(self, kind: str, command_id: str, arguments: Json) -> Attempt:
        """Sometimes begins with an attempt that times out at once, and so stays in flight during the retry."""
        if self.random.random() < 0.3:
            self.session.send_command(kind, command_id, arguments, timeout_ms=1)
        return self.session.decide_command(kind, command_id, arguments)

    def release_stop(self, stop_id: str) -> None:
        self.decide_command("start", self.session.create_id("start"), {"stop_id": stop_id})

    @contextmanager
    def place_hold(self, wait_cleanup: bool = False) -> Iterator[Attempt]:
        stop = self.decide_command(
            "stop", self.session.create_id("stop"), {"hold": self.hold, "wait_cleanup": wait_cleanup}
        )
        yield stop
        self.release_stop(stop.id)

    def run_stop_round(self) -> None:
        stop_id, arguments = self.session.create_id("stop"), {"hold": self.hold}
        draw = self.random.random()
        is_plain = draw > 0.7
        if is_plain:
            arguments = {"caller": self.hold}
        if draw < 0.15:
            self.session.send_cli_command("stop", stop_id, arguments, "--hold", self.hold)
        elif draw < 0.3:
            # The start races with the stop and its drain.
            self.session.send_command("stop", stop_id, arguments, timeout_ms=1)
            self.release_stop(stop_id)
        stop = self.decide_command("stop", stop_id, arguments)
        begin_s = time.monotonic()
        if stop.reply and stop.reply.get("safe_to_snapshot"):
            self.read_claims(stop_id)
            time.sleep(self.random.uniform(0, 0.3))
            self.session.try_query("/v1/status", "status")
        if is_plain:
            holds = self.session.run_query("/v1/status?brief=true")["holds"]
            observed = {"observed_holds": {"stop_ids": [hold["stop_id"] for hold in holds]}, "only_own": True}
            self.decide_command("start", self.session.create_id("start"), arguments | observed)
        else:
            self.release_stop(stop_id)
        self.repeat_command()
        # Holds must cover a minority of the time, also on a slow network, or no chunk would move.
        self.session.finishing.wait(self.random.uniform(0.3, 1.5) + min(20.0, 4 * (time.monotonic() - begin_s)))

    def read_claims(self, stop_id: str) -> None:
        """Records what each shard that answers says it owns."""
        begin_s = time.monotonic()
        shards = [shard["shard"] for shard in self.session.run_query("/v1/shards")["shards"]]
        with ThreadPoolExecutor(16) as pool:
            replies = pool.map(lambda shard: self.session.try_query(f"/v1/shards/{shard}/chunks?merge=true"), shards)
            claims = {"stop_id": stop_id, "shards": [reply for reply in replies if reply]}
        self.session.record.queries.append(Query("claims", begin_s, time.monotonic(), claims))

    def repeat_command(self) -> None:
        """Repeats a decided command of any operator, and reuses a stop's id with another hold name."""
        earlier = self.random.choice(self.session.record.attempts)
        if earlier.status in ("retryable", "invalid", "id_conflict"):
            return
        self.session.send_command(earlier.kind, earlier.id, earlier.arguments)
        if earlier.kind == "stop":
            self.session.send_command("stop", earlier.id, {"hold": f"{self.hold}-conflict"}).is_conflicting = True

    def begin_reshard(self, job_id: str) -> Attempt:
        shards = [
            each["shard"] for each in self.session.run_query("/v1/shards")["shards"] if each["status"] == "active"
        ]
        start = self.random.randrange(0, 90)
        end = start + self.random.randint(3, 10)
        self.session.moving_range = (start * 2**64 // 100, end * 2**64 // 100)
        targets = sorted(self.random.sample(shards, self.random.randint(1, min(3, len(shards)))))
        arguments = {"path": "/v1/jobs", "kind": "reshard", "range": f"{start}%..{end}%", "to": targets}
        return self.decide_command("reshard", job_id, arguments)

    def abort_job(self, job_id: str) -> None:
        self.decide_command("abort", self.session.create_id("abort"), {"path": f"/v1/jobs/{job_id}/abort"})

    def wait_for_job(self, job_id: str) -> str:
        def get_final_state() -> str | None:
            job = self.session.try_query(f"/v1/jobs/{job_id}", "job")
            return job["state"] if job and job["state"] in ("committed", "aborted") else None

        return self.session.wait_until(f"the end of job {job_id}", get_final_state, self.session.job_clock)

    def finish_reshard(self, job_id: str) -> None:
        if self.wait_for_job(job_id) == "committed":
            # Without the placement rule the balancer moves chunks back.
            self.decide_command("other", self.session.create_id("rule"), {"path": f"/v1/rules/{job_id}/remove"})

    def run_job_round(self) -> None:
        job_id = self.session.create_id("job")
        draw = self.random.random()
        if draw < 0.05:
            self.abort_job(job_id)  # An abort that overtakes its job.
        begin = self.begin_reshard(job_id)
        if begin.status == "ok":
            if draw < 0.55:
                # The delay scales with the command latency, so that aborts land near the commit on any network.
                time.sleep(min(3.0, self.random.uniform(0, 12) * (begin.end_s - begin.begin_s)))
                self.abort_job(job_id)
            self.finish_reshard(job_id)
        self.session.finishing.wait(self.random.uniform(0.1, 0.8))

    def run_final_jobs(self) -> None:
        """Aborts one reshard under a hold, where it cannot commit first, and lets another commit."""
        aborted_id, committed_id = self.session.create_id("job"), self.session.create_id("job")
        with self.place_hold() as stop:
            self.read_claims(stop.id)
            self.begin_reshard(aborted_id)
            self.abort_job(aborted_id)
        self.finish_reshard(aborted_id)
        self.begin_reshard(committed_id)
        self.finish_reshard(committed_id)
