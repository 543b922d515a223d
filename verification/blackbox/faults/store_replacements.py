"""Finds the nodes that restarted themselves with empty stores, which keeps their process ids."""

from collections import Counter
from pathlib import Path

UNUSABLE_STORES_MESSAGE = "the node moves its stores to"
DAMAGED_STORES_MESSAGE = "the node discards its damaged stores"


def list_unexpected_replacements(log_directory: Path, allowed: Counter[tuple[str, str]]) -> list[str]:
    """`allowed` counts, by node name and message, the replacements that injected damage explains."""
    counts = Counter(
        {
            (path.stem, message): path.read_text().count(message)
            for path in log_directory.glob("*.log")
            for message in (UNUSABLE_STORES_MESSAGE, DAMAGED_STORES_MESSAGE)
        }
    )
    return sorted(name for name, _ in counts - allowed)
