"""Finds the nodes that discarded committed entries, which only a rollback of several disks can explain."""

from pathlib import Path

DIVERGED_LOG_MESSAGE = "holds committed entries that group"


def list_diverged_nodes(log_directory: Path) -> list[str]:
    return sorted(path.stem for path in log_directory.glob("*.log") if DIVERGED_LOG_MESSAGE in path.read_text())
