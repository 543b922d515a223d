import tempfile
import unittest
from pathlib import Path

from blackbox.faults.diverged_logs import list_diverged_nodes

LOGGING_SOURCE = Path(__file__).parents[3] / "core/raft/src/main/java/io/shardfence/raft/recovery/Divergence.java"


class DivergedLogsTest(unittest.TestCase):
    def test_finds_the_warning_that_the_product_logs(self) -> None:
        with tempfile.TemporaryDirectory() as directory:
            Path(directory, "server-1.log").write_text("node 1 has rebuilt group 0")
            Path(directory, "server-2.log").write_text(LOGGING_SOURCE.read_text())
            self.assertEqual(list_diverged_nodes(Path(directory)), ["server-2"])
