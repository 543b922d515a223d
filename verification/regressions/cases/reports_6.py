"""A node that starts before its clock is set runs, or exits with a status that its systemd unit retries."""

import re
import time
from pathlib import Path

from regressions.cluster import Cluster
from regressions.faults import run_system_command
from regressions.verdicts import check_promise, poll_until

UNIT_FILE = Path(__file__).parents[3] / "cli/src/main/dist/share/systemd/shardfence@.service"
CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *value) {
    int result = syscall(SYS_clock_gettime, clock, value);
    if (clock == CLOCK_REALTIME) value->tv_sec -= 30 * 86400;
    return result;
}
"""


def run_case(cluster: Cluster) -> None:
    source, library = cluster.scratch_directory / "clock.c", cluster.scratch_directory / "clock.so"
    source.write_text(CLOCK_SOURCE)
    run_system_command("gcc", "-shared", "-fPIC", "-o", library, source)
    cluster.require_command("init --hosts 127.0.0.1 --replicas 1 --dir", cluster.directory)
    server = cluster.start_node("server-1", wrapper=["env", f"LD_PRELOAD={library}"])
    poll_until(lambda: server.poll() is not None, 30)
    final_statuses = " ".join(re.findall(r"(?m)^RestartPreventExitStatus=(.*)", UNIT_FILE.read_text())).split()
    check_promise(
        str(server.returncode) not in final_statuses,
        f"the unit does not retry exit status {server.returncode}: {cluster.read_log('server-1').strip()}",
    )
