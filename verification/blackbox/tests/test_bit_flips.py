"""Each stage must damage its own kind of file, by exactly one bit."""

import os
import random
import tempfile
import unittest
from pathlib import Path

from blackbox.faults.bit_flips import STAGES, flip_bit


class BitFlipTest(unittest.TestCase):
    def test_flips_exactly_one_bit(self) -> None:
        for seed, size in enumerate((1, 100, 4096, 100_000) * 5):
            with self.subTest(seed=seed), tempfile.TemporaryFile() as file:
                file.truncate(size)
                self.assertTrue(flip_bit(file.fileno(), random.Random(seed)))
                content = file.read()
                self.assertEqual((len(content), int.from_bytes(content, "big").bit_count()), (size, 1))

    def test_skips_empty_file(self) -> None:
        with tempfile.TemporaryFile() as file:
            self.assertFalse(flip_bit(file.fileno(), random.Random(1)))

    def test_lists_only_files_of_stage(self) -> None:
        with tempfile.TemporaryDirectory() as name, open(os.memfd_create("shardfence-export")) as export:
            directory = Path(name)
            (directory / "state/tables").mkdir(parents=True)
            for file_name in ("1.sst", "MANIFEST-2", "tables/3.sst"):
                (directory / "state" / file_name).touch()
            self.assertEqual(
                {stage: list_files(os.getpid(), directory) for stage, list_files in STAGES.items()},
                {
                    "exported": [Path(f"/proc/{os.getpid()}/fd/{export.fileno()}")],
                    "arriving": [directory / "state/tables/3.sst"],
                    "stored": [directory / "state/1.sst"],
                },
            )
