"""The sequence of jobs."""

import os
import shutil
import signal
import time
from argparse import Namespace
from collections.abc import Callable
from functools import partial
from pathlib import Path

from blackbox.record import Json
from jobs.cluster import Build, Cluster, start_cluster, wait_until
from jobs.meter import MIB, Meter, Result

CHUNK_MIB = 56
SHARD_COUNT = 6
REPAIR_TIMEOUT_S = 2
LOST_SERVER = "server-6"


class Scenario:
    def __init__(self, build: Build, options: Namespace, rows_mib: int, directory: Path) -> None:
        self.build = build
        self.options = options
        self.directory = directory
        self.rows_path = directory / "rows.jsonl"
        size = build.run_driver("generate", self.rows_path, rows_mib * MIB)
        os.sync()
        self.row_count: int = size["rowCount"]
        self.logical_bytes: int = size["logicalBytes"]
        self.changes: list[str] = []
        self.mismatch_count = 0
        chunk_count = max(4, round(rows_mib / CHUNK_MIB / SHARD_COUNT)) * SHARD_COUNT
        self.cluster_options = ["--shards", SHARD_COUNT, "--chunks", chunk_count, "--base-port", options.base_port]
        self.repository_options: list[object] = ["--repository", directory / "repository"]
        if options.tls:
            (directory / "backup.key").write_bytes(os.urandom(32))
            self.repository_options += ["--key-file", directory / "backup.key"]

    def run_jobs(self) -> list[Result]:
        jobs = self.options.jobs
        source_options = [*self.cluster_options, "--initial-weights", "1,0,1,0,1,0", "--stopped"]
        with start_cluster(self.build, self.directory / "source", self.options.tls, *source_options) as cluster:
            budget = self.options.latency_budget
            cluster.run_command("balancer", "set", "--repair-timeout", f"{REPAIR_TIMEOUT_S}s", "--latency-budget", budget)
            meter = Meter(cluster)
            self.measure_command(meter, "import", "import", self.rows_path, "--overwrite", min_compaction_wait_s=4)
            self.rows_path.unlink()
            self.apply_change(meter, "AGE")
            with meter.run_probe():
                meter.measure_baseline()
                if "backup" in jobs or "restore" in jobs:
                    self.measure_command(meter, "full", "backup", *self.repository_options)
                if "backup" in jobs:
                    self.measure_nights(meter)
                if "move" in jobs or "repair" in jobs:
                    meter.measure_job("move", partial(self.run_moves, cluster), self.options.merge_wait)
                    cluster.run_command("stop")
                if "repair" in jobs:
                    self.measure_repair(meter)
            self.mismatch_count += cluster.count_mismatches(self.row_count, self.changes)
        return meter.results + (self.measure_restore() if "restore" in jobs else [])

    def measure_command(self, meter: Meter, job: str, *arguments: object, min_compaction_wait_s: float = 0) -> None:
        def run_job() -> float:
            meter.cluster.run_command(*arguments)
            return self.logical_bytes

        meter.measure_job(job, run_job, min_compaction_wait_s)

    def apply_change(self, meter: Meter, change: str) -> None:
        self.build.run_driver("change", meter.cluster.file.path, self.row_count, change)
        self.changes.append(change)
        meter.wait_for_compactions(0)

    def measure_nights(self, meter: Meter) -> None:
        self.measure_command(meter, "verify", "verify", *self.repository_options)
        for change, job in ("SMALL", "0.1%"), ("NIGHT", "2%"):
            self.apply_change(meter, change)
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
