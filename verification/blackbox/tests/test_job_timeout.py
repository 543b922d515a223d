"""Runs the wait for a job beside `read_replicas`, with a simulated clock and a stand-in for the cluster."""

import math
import unittest
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from queue import SimpleQueue
from threading import Thread
from unittest.mock import MagicMock, patch

from blackbox.faults import replica_reads
from blackbox.session import LivenessError, Session
from blackbox.workloads.operators import Operator


class JobTimeoutTest(unittest.TestCase):
    """Each sleep of a wait advances the clock by 1 s, and runs the events that are due."""

    def setUp(self) -> None:
        self.now_s = 0
        self.job_end_s = math.inf
        self.events: dict[int, Callable[[], object]] = {}
        self.start_patch("time.monotonic", lambda: self.now_s)
        self.start_patch("time.sleep", self.advance_clock)
        self.start_patch("blackbox.session.HttpApi", MagicMock())
        self.start_patch("blackbox.faults.replica_reads.DataClient", MagicMock())
        self.start_patch("blackbox.faults.replica_reads.KeySpace", MagicMock())
        self.start_patch("blackbox.session.Session.try_query", self.get_job)
        self.decide_command = MagicMock()
        self.start_patch("blackbox.workloads.operators.Operator.decide_command", self.decide_command)
        self.session = Session(MagicMock(), MagicMock(), 1, Path())
        self.operator = Operator(self.session, "job")

    def start_patch(self, target: str, replacement: object) -> None:
        patcher = patch(target, replacement)
        patcher.start()
        self.addCleanup(patcher.stop)

    def advance_clock(self, _duration_s: float) -> None:
        self.now_s += 1
        self.assertLess(self.now_s, 2000, "the wait has no timeout")
        self.events.pop(self.now_s, lambda: None)()

    def get_job(self, *_: str) -> dict[str, str]:
        return {"state": "committed" if self.now_s >= self.job_end_s else "paused"}

    def schedule_reads(self, begin_s: int, end_s: int, blocking_step: str = "reads", is_failing: bool = False) -> None:
        """Runs `read_replicas` in a thread, whose `blocking_step` (stop, reads or start) lasts until `end_s`."""
        blocked: SimpleQueue[None] = SimpleQueue()
        resumed: SimpleQueue[None] = SimpleQueue()

        def run_step(step: str) -> MagicMock:
            if step == blocking_step:
                blocked.put(None)
                resumed.get()
                if is_failing:
                    raise LivenessError(step)
            return MagicMock()

        def get_unread_keys(_injector: object) -> dict[int, list[str]]:
            run_step("reads")
            return {}

        def run_reads() -> None:
            self.decide_command.side_effect = lambda kind, *_: run_step(kind)
            with patch.object(replica_reads, "group_keys_by_shard", get_unread_keys), suppress(LivenessError):
                replica_reads.read_replicas(MagicMock(session=self.session), MagicMock())

        thread = Thread(target=run_reads, daemon=True)

        def begin_reads() -> None:
            thread.start()
            blocked.get(timeout=60)

        def end_reads() -> None:
            if thread.is_alive():
                resumed.put(None)
                thread.join()

        self.events |= {begin_s: begin_reads, end_s: end_reads}
        self.addCleanup(end_reads)

    def assert_job_timeout(self, expected_s: int) -> None:
        with self.assertRaisesRegex(LivenessError, "the end of job"):
            self.operator.wait_for_job("job")
        self.assertEqual(self.now_s, expected_s)

    def test_stuck_job_times_out_without_replica_reads(self) -> None:
        self.assert_job_timeout(181)

    def test_job_may_end_after_long_replica_reads(self) -> None:
        self.schedule_reads(27, 369)
        self.schedule_reads(412, 570)
        self.job_end_s = 572
        self.assertEqual(self.operator.wait_for_job("job"), "committed")

    def test_time_before_between_and_after_replica_reads_adds_up(self) -> None:
        self.schedule_reads(60, 260)
        self.schedule_reads(320, 620)
        self.assert_job_timeout(181 + 200 + 300)

    def test_replica_reads_before_the_wait_do_not_extend_it(self) -> None:
        self.schedule_reads(1, 100)
        self.schedule_reads(110, 250)
        while self.now_s < 200:
            self.advance_clock(1)
        self.assert_job_timeout(250 + 181)

    def test_replica_reads_before_the_end_of_faults_do_not_extend_the_wait(self) -> None:
        self.schedule_reads(10, 300)
        self.session.faults_end_s = 400
        self.assert_job_timeout(400 + 181)

    def test_hold_that_failed_reads_never_release_counts(self) -> None:
        self.schedule_reads(10, 110, is_failing=True)
        self.assert_job_timeout(181 + 100)
        self.assertEqual([call.args[0] for call in self.decide_command.call_args_list], ["stop"])

    def test_unanswered_stop_counts(self) -> None:
        self.schedule_reads(10, 1000, blocking_step="stop")
        self.assert_job_timeout(181)

    def test_unanswered_start_counts(self) -> None:
        self.schedule_reads(10, 1000, blocking_step="start")
        self.assert_job_timeout(181)

    def test_other_holds_count(self) -> None:
        with Operator(self.session, "stop").place_hold():
            self.assert_job_timeout(181)

    def test_replica_reads_do_not_extend_other_waits(self) -> None:
        self.schedule_reads(10, 1000)
        with self.assertRaises(LivenessError):
            self.session.wait_until("a reply", lambda: None)
        self.assertEqual(self.now_s, 181)
