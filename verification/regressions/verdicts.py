"""How a case ends. Only `check_promise` reports the bug: any other failure is one of the setup."""

import time
from collections.abc import Callable
from enum import Enum

SETUP_TIMEOUT_S = 180
POLL_INTERVAL_S = 0.1


class Verdict(Enum):
    """The values are the exit codes of the worker."""

    FAILED_AS_EXPECTED = 10
    PASSED_UNEXPECTEDLY = 0
    PASSED = 12
    FAILED = 13
    NOT_RUN = 11
    SETUP_FAILED = 1


class BrokenPromiseError(Exception):
    """The bug has shown."""


class UnsupportedMachineError(Exception):
    """The machine lacks a program or a kernel feature that the case needs."""


def check_promise(is_kept: object, violation: str) -> None:
    if not is_kept:
        raise BrokenPromiseError(violation)


def require_setup(condition: object, problem: str) -> None:
    if not condition:
        raise RuntimeError(problem)


def poll_until(predicate: Callable[[], object], timeout_s: float, interval_s: float = POLL_INTERVAL_S) -> bool:
    """Returns whether `predicate` became true within `timeout_s`."""
    deadline_s = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline_s:
            return False
        time.sleep(interval_s)
    return True


def wait_until(predicate: Callable[[], object], description: str, interval_s: float = POLL_INTERVAL_S) -> None:
    """Waits for a step of the setup."""
    is_met = poll_until(predicate, SETUP_TIMEOUT_S, interval_s)
    require_setup(is_met, f"timed out after {SETUP_TIMEOUT_S} s waiting for {description}")
