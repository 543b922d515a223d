"""The sequence of jobs."""

import json
import math
import os
import shutil
import signal
import time
from argparse import Namespace
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from blackbox.record import Json
from jobs.cluster import Build, Cluster, start_cluster, wait_until
from jobs.meter import MIB, Meter, Result

CHUNK_MIB = 56
SHARD_COUNT = 6
REPAIR_TIMEOUT_S = 2
ABORTED_SHARE = 0.5
LOST_SERVER = "server-6"


def read_progress(cluster: Cluster, start_unix_s: float) -> dict[str, float]:
    """Returns when shares of the moves had committed. All chunks have about the same size."""
    changes = cluster.get_json("/v1/history?limit=10000")["changes"]
    times_s = sorted(time_s for change in changes if (time_s := change["time_us"] / 1e6 - start_unix_s) >= 0)
    shares = {"first": 0, "50%": 0.5, "90%": 0.9, "last": 1}
    return {name: times_s[max(0, math.ceil(share * len(times_s)) - 1)] for name, share in shares.items() if times_s}


class Scenario:
    def __init__(self, build: Build, options: Namespace, rows_mib: int, directory: Path) -> None:
        self.build = build
        self.options = options
        self.directory = directory
        self.rows_mib = rows_mib
        self.row_count = 0
        self.logical_bytes = 0
        self.changes = ["AGE"]
        self.mismatch_count = 0
        chunk_count = max(4, round(rows_mib / CHUNK_MIB / SHARD_COUNT)) * SHARD_COUNT
        self.cluster_options = ["--shards", SHARD_COUNT, "--chunks", chunk_count, "--base-port", options.base_port]
        self.repository_options: list[object] = ["--repository", directory / "repository"]
        if options.tls:
            (directory / "backup.key").write_bytes(os.urandom(32))
            self.repository_options += ["--key-file", directory / "backup.key"]

    def run_jobs(self) -> list[Result]:
        jobs = self.options.jobs
        with self.start_source() as meter:
            cluster = meter.cluster
            budget = self.options.latency_budget
            cluster.run_command("balancer", "set", "--repair-timeout", f"{REPAIR_TIMEOUT_S}s", "--latency-budget", budget)
            if self.options.server_rate:
                cluster.run_command("balancer", "set", "--server-rate", self.options.server_rate)
            with meter.run_probe():
                meter.measure_baseline()
                if "backup" in jobs or "restore" in jobs:
                    self.measure_command(meter, "full", "backup", *self.repository_options)
                if "backup" in jobs:
                    self.measure_nights(meter)
                if "abort" in jobs:
                    self.measure_abort(meter)
                if "move" in jobs or "repair" in jobs:
                    meter.measure_job("move", partial(self.run_moves, cluster), self.options.merge_wait)
                    cluster.run_command("stop")
                    meter.results[-1].progress_s = read_progress(cluster, meter.results[-1].start_unix_s)
                if "repair" in jobs:
                    self.measure_repair(meter)
            self.mismatch_count += cluster.count_mismatches(self.row_count, self.changes)
        return meter.results + (self.measure_restore() if "restore" in jobs else [])

    @contextmanager
    def start_source(self) -> Iterator[Meter]:
        """Starts a cluster that has the aged rows on three of its servers."""
        directory = self.directory / "source"
        options = [*self.cluster_options, "--initial-weights", "1,0,1,0,1,0", "--stopped"]
        start = partial(start_cluster, self.build, directory, self.options.tls, *options)
        if not self.options.loaded_cache:
            with start() as cluster:
                yield self.load_rows(cluster)
            return
        cache = self.options.loaded_cache / f"{self.rows_mib}-{self.options.base_port}{'-tls' * self.options.tls}"
        size_path = cache / "size.json"
        if not size_path.exists():
            shutil.rmtree(cache, ignore_errors=True)
            with start() as cluster:
                self.load_rows(cluster)
                cluster.save_copy(cache / "cluster")
            size_path.write_text(json.dumps([self.row_count, self.logical_bytes]))
        self.row_count, self.logical_bytes = json.loads(size_path.read_text())
        shutil.copytree(cache / "cluster", directory)
        os.sync()
        with start() as cluster:
            meter = Meter(cluster)
            meter.wait_for_compactions(0)
            yield meter

    def load_rows(self, cluster: Cluster) -> Meter:
        rows_path = self.directory / "rows.jsonl"
        size = self.build.run_driver("generate", rows_path, self.rows_mib * MIB)
        os.sync()
        self.row_count, self.logical_bytes = size["rowCount"], size["logicalBytes"]
        cluster.run_command("balancer", "set", "--latency-budget", self.options.latency_budget)
        meter = Meter(cluster)
        self.measure_command(meter, "import", "import", rows_path, "--overwrite", min_compaction_wait_s=4)
        rows_path.unlink()
        self.apply_change(meter, "AGE")
        return meter

    def measure_command(self, meter: Meter, job: str, *arguments: object, min_compaction_wait_s: float = 0) -> None:
        def run_job() -> float:
            meter.cluster.run_command(*arguments)
            return self.logical_bytes

        meter.measure_job(job, run_job, min_compaction_wait_s)

    def apply_change(self, meter: Meter, change: str) -> None:
        self.build.run_driver("change", meter.cluster.file.path, self.row_count, change)
        meter.wait_for_compactions(0)

    def measure_nights(self, meter: Meter) -> None:
        self.measure_command(meter, "verify", "verify", *self.repository_options)
        for change, job in ("SMALL", "0.1%"), ("NIGHT", "2%"):
            self.apply_change(meter, change)
            self.changes.append(change)
            self.measure_command(meter, job, "backup", *self.repository_options)
        if self.options.verify_new:
            self.measure_command(meter, "new", "verify", "--new", *self.repository_options)

    def sum_bytes(self, cluster: Cluster, predicate: Callable[[Json], bool]) -> float:
        shards = cluster.get_json("/v1/shards")["shards"]
        selected_count: int = sum(shard["chunk_count"] for shard in shards if predicate(shard))
        return self.logical_bytes * selected_count / int(sum(shard["chunk_count"] for shard in shards))

    def run_moves(self, cluster: Cluster) -> float:
        cluster.run_command("start", "--hold", "default")
        wait_until(lambda: (status := cluster.get_json("/v1/status"))["balanced"] and not status["moves_in_flight"])
        return self.sum_bytes(cluster, lambda shard: shard["shard"] % 2 == 1)

    def measure_abort(self, meter: Meter) -> None:
        """Aborts a reshard of half of the rows to one shard, when a share of them is copied."""
        cluster = meter.cluster
        closed_hour = (time.gmtime().tm_hour + 12) % 24
        cluster.run_command("balancer", "set", "--windows", f"{closed_hour:02}:00-{closed_hour:02}:01")
        cluster.run_command("start", "--hold", "default")

        def get_copied_bytes() -> float:
            progress = cluster.get_json("/v1/jobs/reshard")["progress"]
            return float(self.logical_bytes / 2 * progress["bytes_done"] / max(1, progress["bytes_total"]))

        def run_reshard() -> float:
            cluster.run_command("reshard", "--id", "reshard", "--range", "0%..50%", "--to", 1)
            wait_until(lambda: get_copied_bytes() >= ABORTED_SHARE * self.logical_bytes / 2)
            return get_copied_bytes()

        meter.measure_job("reshard", run_reshard)
        cluster.run_command("abort", "reshard")
        end_unix_s = time.time()
        meter.measure_latency("ok+1s", end_unix_s + 1, 1)
        meter.measure_latency("ok+2s", end_unix_s + 2, 8)
        cluster.run_command("stop")
        cluster.run_command("balancer", "set", "--windows", "always")

    def measure_repair(self, meter: Meter) -> None:
        cluster = meter.cluster
        meter.measure_baseline()
        lost_bytes = self.sum_bytes(cluster, lambda shard: LOST_SERVER in shard["replicas"])

        def is_repaired(shard: Json) -> bool:
            return LOST_SERVER not in shard["replicas"] and shard["spare_replica_count"] == 1

        def wait_for_repair() -> float:
            wait_until(lambda: all(map(is_repaired, cluster.get_json("/v1/shards")["shards"])))
            return lost_bytes

        os.kill(cluster.pids.pop(LOST_SERVER), signal.SIGKILL)
        time.sleep(REPAIR_TIMEOUT_S)
        meter.measure_job("repair", wait_for_repair, 2)

    def measure_restore(self) -> list[Result]:
        with start_cluster(self.build, self.directory / "target", self.options.tls, *self.cluster_options) as cluster:
            meter = Meter(cluster)
            self.measure_command(meter, "restore", "restore", *self.repository_options, min_compaction_wait_s=4)
            self.mismatch_count += cluster.count_mismatches(self.row_count, self.changes)
        shutil.rmtree(self.directory / "repository")
        return meter.results
