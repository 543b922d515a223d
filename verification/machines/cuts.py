"""Checks that each backup under load is one instant, against a history of inserts that the operator's machine records."""

import itertools
import json
import math
import random
import subprocess
import threading
import time
from collections.abc import Collection, Sequence
from contextlib import closing, suppress

from blackbox.clients.resp import RespConnection
from blackbox.record import Json
from machines.machine import Machine
from machines.store import REPOSITORY

INSERTS_FILE_NAME = "inserts.jsonl"
WRITER_COUNT = 16
MARGIN_S = 2


def run_writers(machine: Machine) -> None:
    """Each writer inserts one new key after another. An insert that fails may take effect at any time, and is not recorded."""
    numbers = itertools.count()

    def insert_rows() -> None:
        with (machine.directory / INSERTS_FILE_NAME).open("a", buffering=1) as file:
            while True:
                router = random.choice(machine.cluster.get_nodes("server"))
                with suppress(OSError), closing(RespConnection(machine.cluster, router)) as connection:
                    for number in numbers:
                        key, sent_s = f"cut:{number}", time.time()
                        if connection.execute_command("SET", key, key) != "OK":
                            break
                        file.write(json.dumps({"key": key, "sent": sent_s, "acknowledged": time.time()}) + "\n")
                time.sleep(0.1)

    for _ in range(WRITER_COUNT):
        threading.Thread(target=insert_rows).start()


def check_cut(inserts: Sequence[Json], saved_keys: Collection[str], start_s: float, end_s: float) -> Json:
    """Some instant of the job must follow the send of every saved insert, and precede the acknowledgement of every other."""
    sent = [insert["sent"] for insert in inserts if insert["key"] in saved_keys]
    acknowledged = [insert["acknowledged"] for insert in inserts if insert["key"] not in saved_keys]
    earliest_s, latest_s = max([start_s, *sent]), min([end_s, *acknowledged])
    counts = {"saved_count": len(sent), "later_count": len(acknowledged)}
    return {"passed": bool(sent and acknowledged) and earliest_s <= latest_s, "earliest": earliest_s, "latest": latest_s} | counts


def check_backups(machine: Machine) -> list[Json]:
    """Exports from each backup the keys that were inserted around its job."""
    inserts = list(map(json.loads, (machine.directory / INSERTS_FILE_NAME).read_text().splitlines()))
    last_sent_s = max((insert["sent"] for insert in inserts), default=math.inf)
    events = map(json.loads, (machine.results_directory / "events.jsonl").read_text().splitlines())
    keys_file = machine.directory / "cut-keys.txt"
    results = []
    for phase in events:
        if phase["type"] == "phase" and phase["name"] == "backup" and "output" in phase and phase["start"] < last_sent_s:
            selected = [insert for insert in inserts if phase["start"] - MARGIN_S < insert["sent"] < phase["end"] + MARGIN_S]
            keys_file.write_text("".join(insert["key"] + "\n" for insert in selected))
            command = [machine.launcher, "export", "--repository", REPOSITORY, "--backup", phase["output"]["backup"], "--keys-file", keys_file]
            rows = subprocess.check_output([*command, "--output", "-"], env=machine.get_environment()).splitlines()
            results.append(check_cut(selected, {json.loads(row)["key"] for row in rows}, phase["start"], phase["end"]))
    return results
