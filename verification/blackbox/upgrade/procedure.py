"""The steps of docs/operating/upgrades.md, each followed by the events that it must survive."""

import os
import subprocess
import time
from pathlib import Path

from blackbox.clients.cli import Cli, CliResult
from blackbox.faults import disks
from blackbox.faults.injector import Injector
from blackbox.session import LIVENESS_TIMEOUT_S
from blackbox.upgrade.backups import UpgradeRecorder
from blackbox.workloads.operators import Operator
from blackbox.workloads.scrubs import require_equal_replicas

HOSTS = [(f"coordinator-{index}", f"server-{index}") for index in (1, 2, 3)]
COORDINATORS, SERVERS = zip(*HOSTS)


class UpgradeProcedure:
    def __init__(self, injector: Injector, recorder: UpgradeRecorder) -> None:
        self.injector = injector
        self.recorder = recorder
        self.session = injector.session
        self.old_cli, self.new_cli = recorder.old_cli, recorder.new_cli
        self.client_output = self.session.directory / "old-client.out"
        self.tokens: dict[str, bool] = {}  # The password of each user, and whether it is still valid.

    def start_old_client(self, class_path: str) -> None:
        """It joins the cluster's processes, so that its exit fails the next wait."""
        cluster = self.injector.cluster
        command = ["java", "-cp", class_path, str(Path(__file__).with_name("OldClient.java")), str(cluster.file.path)]
        environment = os.environ | {"SHARDFENCE_PASSWORD": self.add_user("java")}
        with self.client_output.open("wb") as output, (cluster.directory / "old-client.log").open("wb") as log:
            cluster.processes["old-client"] = subprocess.Popen(
                command, env=environment, stdin=subprocess.PIPE, stdout=output, stderr=log
            )

    def stop_old_client(self) -> None:
        """A line of input lets it finish its round, so that it leaves no hold."""
        client = self.injector.cluster.processes["old-client"]
        client.communicate(b"\n", timeout=LIVENESS_TIMEOUT_S)
        del self.injector.cluster.processes["old-client"]
        self.session.record.add_expectation("upgrade", "exit code of the old client", client.returncode, 0)

    def run_steps(self, old_class_path: str) -> None:
        self.start_old_client(old_class_path)
        self.recorder.start_schedule()
        self.check_stage("the old release")
        for host in HOSTS:
            self.require_refused_finalization("beside nodes of the old release")
            self.restart_nodes(self.new_cli, *host)
            if host == HOSTS[0]:
                self.restart_nodes(self.new_cli, *host, empties_disks=True)  # Its peers all run the old release.
            self.check_stage(f"the upgrade of {' and '.join(host)}")

        self.roll_back_coordinators()
        self.check_stage("the rollback of the coordinators")
        self.restart_nodes(self.old_cli, *SERVERS)
        self.check_stage("the rollback of the servers")

        self.restart_nodes(self.new_cli, *COORDINATORS[:2])
        self.check_stage("the second upgrade of two coordinators")
        self.restart_nodes(self.new_cli, *SERVERS[:2])
        self.restart_nodes(self.old_cli, *HOSTS[2], empties_disks=True)  # Its peers all run the new release.
        self.check_stage("the second upgrade of two servers")
        self.restart_nodes(self.new_cli, *HOSTS[2])

        self.finalize_upgrade()
        self.check_stage("the finalization")
        self.require_refused_rollback()
        self.injector.kill_all_nodes()
        self.check_stage("a crash of every node")
        self.stop_old_client()

    def roll_back_coordinators(self) -> None:
        """The old release must keep a hold and an abort that only coordinators of the new one have applied."""
        session, operator = self.session, Operator(self.session, "rollback")
        job_id = session.create_id("job")
        with operator.place_hold(), session.job_clock.exclude_time():
            self.require_refused_finalization("under a hold")
            operator.abort_job(job_id)
            self.restart_nodes(self.old_cli, *COORDINATORS)
            operator.begin_reshard(job_id)

    def restart_nodes(self, cli: Cli, *names: str, empties_disks: bool = False) -> None:
        """The workloads then use that release's command line, as on a host whose installation was replaced."""
        self.session.cli = self.injector.cluster.cli = cli
        for node in (each for name in names for each in self.session.cluster.nodes if each.name == name):
            self.injector.wait_until(
                f"can-restart of {node.name}",
                lambda: self.run_command(self.old_cli, "node", "can-restart", node.name, "--wait").exit_code == 0,
            )
            if empties_disks:
                disks.empty_node_disk(self.injector, node)
            else:
                self.injector.restart_gracefully(node)

    def require_refused_finalization(self, reason: str) -> None:
        result = self.run_command(self.new_cli, "upgrade", "finalize")
        self.session.record.add_expectation("upgrade", f"exit code of finalize {reason}: {result}", result.exit_code, 3)

    def finalize_upgrade(self) -> None:
        """The workloads' holds refuse some attempts. They go on with the old command line, which may stay one version behind."""

        def try_finalization() -> bool:
            begin_s = time.monotonic()
            exit_code = self.run_command(self.new_cli, "upgrade", "finalize").exit_code
            if exit_code != 3:
                self.recorder.finalization_begin_s = min(begin_s, self.recorder.finalization_begin_s)
            return exit_code == 0

        self.recorder.record_scheduled_backups()
        self.session.cli = self.old_cli
        self.injector.wait_until("the finalization", try_finalization)

    def require_refused_rollback(self) -> None:
        cluster = self.injector.cluster
        for node in (cluster.file.get_nodes("coordinator")[0], cluster.file.get_nodes("server")[0]):
            with self.injector.record_fault("a start of the old release after the finalization", [node]):
                cluster.end_nodes([node])
                command = [self.old_cli.launcher, node.role, "--node", node.name, "--cluster", cluster.file.path]
                result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
                is_refused = result.returncode != 0 and "format_version" in result.stderr
                self.session.record.add_expectation("upgrade", f"refusal of the old release: {result}", is_refused, True)
                cluster.start_node(node)

    def check_stage(self, name: str) -> None:
        """Waits for each kind of event to happen under the present mix of releases, and compares the replicas."""
        injector, record, begin_s = self.injector, self.session.record, time.monotonic()
        client_bytes = self.client_output.stat().st_size
        self.change_users()
        for command in ("status", "jobs", "upgrade status", "user list", "node list"):
            result = self.run_command(self.old_cli, *command.split())
            record.add_expectation("upgrade", f"exit code of the old {command}: {result}", result.exit_code, 0)

        def list_job_states() -> set[str]:
            job_ids = {each.id for each in list(record.attempts) if each.kind == "reshard" and each.begin_s > begin_s}
            return {each.reply["state"] for each in record.get_queries("job") if each.reply["id"] in job_ids}

        def list_leaders() -> set[str]:
            return {each.reply["leader"] for each in record.get_queries("status") if each.begin_s > begin_s}

        injector.wait_until("a committed and an aborted reshard", lambda: list_job_states() >= {"committed", "aborted"})
        injector.wait_until("a change of the coordinators' leader", lambda: len(list_leaders()) > 1)
        injector.wait_until("a round of the old client", lambda: self.client_output.stat().st_size > client_bytes)
        require_equal_replicas(self.session)
        if broken := [each for each in list(record.expectations) if each.actual not in each.allowed]:
            raise RuntimeError(f"after {name}, these checks have failed: {broken}")
        injector.wait_until("a scheduled backup", self.recorder.record_scheduled_backups)
        print(f"checked {name} in {time.monotonic() - begin_s:.0f} s, under {sorted(list_leaders())}", flush=True)

    def change_users(self) -> None:
        """Adds and removes a user. Every node must then accept exactly the users that remain."""
        self.tokens[self.add_user(self.session.create_id("user"))] = True
        removed_name = self.session.create_id("user")
        self.tokens[self.add_user(removed_name)] = False
        self.old_cli.require_success("user", "remove", removed_name, "--cluster", self.session.cluster.path)
        for node in self.session.cluster.nodes:
            for token, is_valid in self.tokens.items():
                code = 200 if is_valid else 401
                self.injector.wait_until(
                    f"HTTP status {code} from {node.name} for a user",
                    lambda: self.session.api.send_request(node, "/v1/node", token=token)[0] == code,
                )

    def add_user(self, name: str) -> str:
        options = "--role", "operator", "--cluster", self.session.cluster.path
        return str((self.session.cli.require_success("user", "add", name, *options).reply or {})["password"])

    def run_command(self, cli: Cli, *arguments: str) -> CliResult:
        return cli.run_command(*arguments, "--cluster", self.session.cluster.path)
