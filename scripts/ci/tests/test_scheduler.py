import contextlib
import io
import tempfile
import unittest
from pathlib import Path

from ci.__main__ import print_summary
from ci.scheduler import Stage, run_stages


class SchedulerTest(unittest.TestCase):
    def setUp(self):
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.directory = Path(directory.name)

    def run_scripts(self, slot_count, **scripts):
        stages = [
            Stage(name, ["timeout", "60", "bash", "-c", f'cd "$0" && {script}', str(self.directory)], 2, False)
            for name, script in scripts.items()
        ]
        return list(run_stages(stages, slot_count, self.directory))

    def test_every_failure_is_reported(self):
        results = self.run_scripts(2, first="echo first error; exit 3", second="true", third="echo third error; kill -9 $$")

        with contextlib.redirect_stdout(io.StringIO()) as output:
            self.assertFalse(print_summary(results, []))
        self.assertRegex(output.getvalue(), r"(?s)first error.*third error.*Failed stages: first, third\n")

    def test_stages_that_fit_run_concurrently(self):
        results = self.run_scripts(4, writer="mkfifo pipe && echo > pipe", reader="until [ -p pipe ]; do :; done; cat pipe")

        self.assertEqual([0, 0], [result.exit_code for result in results])

    def test_stages_that_exceed_the_slots_run_one_at_a_time(self):
        script = "mkdir lock && seq 1000000 > /dev/null && rmdir lock"
        results = self.run_scripts(1, first=script, second=script, third=script)

        self.assertEqual([("first", 0), ("second", 0), ("third", 0)], [(each.name, each.exit_code) for each in results])

    def test_module_without_test_reports_fails(self):
        with contextlib.redirect_stdout(io.StringIO()) as output:
            self.assertFalse(print_summary([], [str(self.directory)]))
        self.assertIn("ran no test", output.getvalue())
