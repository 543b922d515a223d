"""Prints the results."""

from dataclasses import dataclass

from jobs.meter import Result

COLUMNS = ["s", "MiB/s", "cpu/GiB", "cli/GiB", "read/B", "write/B", "log/B", "p99_ms", "max_ms", "failed"]
MAX_THREAD_COUNT = 6


@dataclass(frozen=True)
class DiskRates:
    read_mib_per_s: float
    write_mib_per_s: float

    def compute_limit_mib_per_s(self, figures: dict[str, float]) -> float:
        """Returns the rate of a job with these bytes read and written, if the disk did nothing else and was never idle."""
        seconds_per_mib = figures["read/B"] / self.read_mib_per_s + figures["write/B"] / self.write_mib_per_s
        return 1 / seconds_per_mib if seconds_per_mib else float("inf")


def format_figures(figures: dict[str, float]) -> str:
    return ", ".join(f"{name} {value:.{0 if value >= 100 else 1}f}" for name, value in figures.items())


def print_results(results: list[Result]) -> None:
    print("job    ", *(f"{column:>7}" for column in COLUMNS))
    for result in results:
        values = [result.figures.get(column) for column in COLUMNS]
        print(f"{result.job:7}", *(f"{'':7}" if v is None else f"{v:7.{0 if v >= 100 else 2}f}" for v in values))


def print_breakdown(result: Result, disk: DiskRates) -> None:
    print(f"{result.job}: the disk allows {disk.compute_limit_mib_per_s(result.figures):.0f} MiB/s")
    if result.progress_s:
        print("  seconds until:", format_figures(result.progress_s))
    print("  CPU seconds:", format_figures(result.cpu_s_by_thread))
    for state in "running", "disk":
        counts = {name: states[state] for name, states in result.activity.threads.items() if state in states}
        print(f"  threads, {state}:", format_figures(dict(list(counts.items())[:MAX_THREAD_COUNT])))
    print("  device:", format_figures(result.activity.disk))
    print("  p99 by interval:", *(f"{p99_ms:.0f}" for p99_ms in result.p99_ms_by_interval))


def print_slopes(small: list[Result], large: list[Result]) -> None:
    """The slope between two sizes leaves out fixed costs, such as the start of a command and compilation."""
    large_by_job = {result.job: result for result in large}
    for first in small:
        if "MiB" in first.figures and (second := large_by_job.get(first.job)):
            a, b = first.figures, second.figures
            mib = b["MiB"] - a["MiB"]
            cpu_s_per_gib = sum((b[name] * b["MiB"] - a[name] * a["MiB"]) / mib for name in ("cpu/GiB", "cli/GiB"))
            print(f"slope {first.job}: {mib / (b['s'] - a['s']):.0f} MiB/s, {cpu_s_per_gib:.2f} CPU-s/GiB")
