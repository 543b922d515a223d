"""Runs all workloads around a fault schedule, then reads the final state."""

import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from threading import Event, Thread

from blackbox.session import LivenessError, Session
from blackbox.workloads.backups import BackupOperator
from blackbox.workloads.bulk import create_bulk_writers
from blackbox.workloads.data import DataClient
from blackbox.workloads.dense import DenseWriter, create_dense_writers
from blackbox.workloads.interruptions import interrupt_backup, interrupt_restore
from blackbox.workloads.keys import KeySpace
from blackbox.workloads.operators import Operator
from blackbox.workloads.pipelines import OrderedClient, PipelineWorkload, StreamWriter
from blackbox.workloads.repository import RepositoryOperator
from blackbox.workloads.resends import create_resending_clients
from blackbox.workloads.scrubs import require_equal_replicas
from blackbox.workloads.transactions import create_transaction_clients

STEP_DOWN_INTERVAL_S = 3.0
PAGE_LIMIT = 10_000


class Recorder:
    def __init__(
        self, session: Session, client_count: int, bulk_rate_mib_s: float, dense_row_bytes: int, repository: str
    ) -> None:
        self.session = session
        self.client_count = client_count
        self.bulk_rate_mib_s = bulk_rate_mib_s
        self.keys = KeySpace(session.prefix)
        self.dense_writers = create_dense_writers(session, self.keys, dense_row_bytes) if dense_row_bytes else []
        self.backups = BackupOperator(session)
        self.repository = RepositoryOperator(session, repository)
        self.operator = Operator(session, "main")
        self.scanner = DataClient(session, self.keys, "scanner")
        self.jobs_finished = Event()
        self.history_version = 0

    def record_run(self, inject_faults: Callable[[], None]) -> None:
        session = self.session
        with self.operator.place_hold():
            base_version = self.history_version = self.read_map()
        self.scanner.scan_keys()
        with ThreadPoolExecutor() as pool:
            list(pool.map(DenseWriter.load_rows, self.dense_writers))
        background = [self.start_loop(self.step_down, self.jobs_finished)]
        background += [self.start_loop(run_round, self.jobs_finished) for run_round in self.create_data_rounds()]
        rounds = [self.observe_cluster, self.scan_keys, self.backups.run_round, self.repository.run_round]
        rounds += [Operator(session, f"stop-{index}").run_stop_round for index in range(2)]
        rounds += [Operator(session, f"job-{index}").run_job_round for index in range(2)]
        operators = [self.start_loop(run_round, session.finishing) for run_round in rounds]
        self.run_guarded(inject_faults)
        session.faults_end_s = time.monotonic()
        session.finishing.set()
        for thread in operators:
            thread.join()
        self.run_guarded(self.finish_operators)
        self.jobs_finished.set()
        for thread in background:
            thread.join()
        self.run_guarded(lambda: require_equal_replicas(session))
        self.run_guarded(lambda: self.read_final_state(base_version))
        self.check_restores()

    def check_restores(self) -> None:
        session = self.session
        if session.record.repository_backups:
            self.run_guarded(self.repository.restore_backup)
        if self.backups.directories:
            self.run_guarded(self.backups.verify_damaged_copies)
            self.run_guarded(self.backups.restore_backup)
            if self.bulk_rate_mib_s:
                self.run_guarded(lambda: interrupt_backup(session))
                self.run_guarded(lambda: interrupt_restore(self.backups))

    def create_data_rounds(self) -> list[Callable[[], None]]:
        clients = [DataClient(self.session, self.keys, f"client-{index}") for index in range(self.client_count)]
        clients += [StreamWriter(self.session, self.keys, f"stream-{index}") for index in range(2)]
        clients += create_resending_clients(self.session, self.keys)
        clients += create_transaction_clients(self.session)
        clients += self.dense_writers
        if self.bulk_rate_mib_s:
            clients += create_bulk_writers(self.session, self.keys, self.bulk_rate_mib_s)
        return [PipelineWorkload(self.session, self.keys).run_round, *(client.run_round for client in clients)]

    def run_guarded(self, action: Callable[[], None]) -> None:
        """Turns a failure into a violation, so that the rest of the record is still collected and checked."""
        try:
            action()
        except LivenessError as error:
            self.session.record.add_expectation("liveness", "progress after the faults", str(error), None)
        except Exception:
            self.session.record.add_expectation("recorder", "an exception", traceback.format_exc(), None)

    def start_loop(self, run_round: Callable[[], None], finished: Event) -> Thread:
        def run_rounds() -> None:
            while not finished.is_set():
                run_round()

        thread = Thread(target=self.run_guarded, args=(run_rounds,), daemon=True)
        thread.start()
        return thread

    def step_down(self) -> None:
        # Each request has its own thread, so that an unreachable node does not lengthen the interval.
        node = self.session.choose_node()
        Thread(target=self.session.api.send_request, args=(node, "/v1/step-down", {}), daemon=True).start()
        self.jobs_finished.wait(STEP_DOWN_INTERVAL_S)

    def scan_keys(self) -> None:
        self.session.finishing.wait(4)
        self.scanner.scan_keys()

    def observe_cluster(self) -> None:
        session = self.session
        for _ in range(5):
            session.try_query("/v1/status", "status")
            time.sleep(0.1)
        session.try_query(f"/v1/map?from={session.moving_range[0]:016x}&limit=100", "map")
        page = session.try_query(f"/v1/history?after_version={self.history_version}", "history")
        if page and page["changes"]:
            self.history_version = page["changes"][-1]["map_version"]

    def read_map(self) -> int:
        self.session.run_query("/v1/status", "status")
        return int(self.session.read_pages(f"/v1/map?limit={PAGE_LIMIT}", "map", "from")[0]["map_version"])

    def finish_operators(self) -> None:
        self.operator.run_final_jobs()
        self.session.wait_until("a successful backup", self.backups.try_backup)
        self.session.wait_until("a successful backup to the repository", self.repository.try_backup)

    def read_final_state(self, base_version: int) -> None:
        session = self.session
        with self.operator.place_hold() as stop:
            self.operator.read_claims(stop.id)
            self.read_map()
            session.read_pages(f"/v1/history?after_version={base_version}&limit={PAGE_LIMIT}", "final_history")
        session.read_pages(f"/v1/audit?limit={PAGE_LIMIT}", "audit")
        for reader in (DataClient(session, self.keys, "reader"), OrderedClient(session, self.keys, "reader")):
            reader.read_keys(sorted({each.key for each in reader.get_operation_list()}))
