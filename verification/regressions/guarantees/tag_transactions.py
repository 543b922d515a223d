"""Transactions apply once and whole, and RANGE returns each row once, through moves, a split, pauses and kills."""

import signal

from regressions.cluster import Cluster
from regressions.tag_load import TagLoad
from regressions.verdicts import wait_until

INITIAL_CHUNK_COUNT = 4
TRANSFERS_PER_PHASE = 20


def run_case(cluster: Cluster) -> None:
    cluster.start_cluster(f"--coordinators 1 --shards 2 --chunks {INITIAL_CHUNK_COUNT}")
    load = TagLoad(cluster)
    load.write_stable_rows()
    cluster.close_daily_window()
    with load.run_in_background():
        for round_index in range(4):
            job = f"move-{round_index}"
            recipient = round_index % 2
            load.wait_for_transfers(TRANSFERS_PER_PHASE)
            cluster.require_command(f"reshard --range 0%..100% --to {recipient} --id {job}")
            # The first two rounds hit a donor's leader, and the others a recipient's.
            leader = cluster.get_shards()[recipient if round_index >= 2 else 1 - recipient]["leader"]
            interrupt_server(cluster, load, leader or "server-1", kills=round_index % 2 == 0)
            wait_until(lambda: not cluster.is_job_running(job), f"the end of {job}")
            if round_index == 1:
                cluster.require_command("balancer set --split-size 1MiB --windows always")
                wait_until(lambda: cluster.send_request("/v1/status")["chunk_count"] > INITIAL_CHUNK_COUNT, "a split")
                cluster.close_daily_window()
        servers = cluster.list_names("server")
        cluster.end_nodes(signal.SIGKILL, *servers)
        for server in servers:
            cluster.start_node(server)
        load.wait_for_transfers(TRANSFERS_PER_PHASE)
    load.check_rows()
    print(dict(load.count_results()))


def interrupt_server(cluster: Cluster, load: TagLoad, server: str, kills: bool) -> None:
    if kills:
        cluster.end_nodes(signal.SIGKILL, server)
        load.wait_for_transfers(TRANSFERS_PER_PHASE)
        cluster.start_node(server)
    else:
        # A client that picks the paused router waits for it, so the transfers cannot show the failover.
        cluster.signal_node(server, signal.SIGSTOP)
        wait_until(lambda: all(shard["leader"] not in (None, server) for shard in cluster.get_shards()), "a failover")
        cluster.signal_node(server, signal.SIGCONT)
    cluster.wait_until_listening(server)
    cluster.wait_until_healthy()
