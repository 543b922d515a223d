"""Runs the command line."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from blackbox.record import Json

PROCESS_TIMEOUT_S = 600


@dataclass(frozen=True)
class CliResult:
    exit_code: int
    reply: Json | None
    stderr: str


@dataclass(frozen=True)
class Cli:
    launcher: Path

    def run_command(self, *arguments: object) -> CliResult:
        command = [str(self.launcher), *map(str, arguments), "--json"]
        process = subprocess.run(command, capture_output=True, text=True, timeout=PROCESS_TIMEOUT_S, check=False)
        return CliResult(process.returncode, json.loads(process.stdout or "null"), process.stderr)

    @contextmanager
    def start_command(self, *arguments: object) -> Iterator[subprocess.Popen[bytes]]:
        """Sends SIGKILL if the command is still running at the end of the block."""
        command = [str(self.launcher), *map(str, arguments)]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
            try:
                yield process
            finally:
                process.kill()

    def require_success(self, *arguments: object) -> CliResult:
        result = self.run_command(*arguments)
        if result.exit_code != 0:
            raise RuntimeError(f"shardfence {' '.join(map(str, arguments))} failed: {result}")
        return result
