"""Usage: python3 stock_writers.py PORT WRITER_COUNT. The redis-py writers of StockClientFaultsTest."""

import itertools
import sys
import time
from collections.abc import Callable
from threading import Thread

import redis
from redis.backoff import ExponentialBackoff
from redis.retry import Retry

INTERVAL_S = 0.02


def run_until_ok(command: Callable[[], object]) -> None:
    while True:
        time.sleep(INTERVAL_S)
        try:
            command()
            return
        except redis.RedisError:
            continue


def write_keys(client: redis.Redis, writer_index: int) -> None:
    for round_index in itertools.count():
        key = f"redis-py:{writer_index}:{round_index}"
        run_until_ok(lambda: client.delete(key))
        run_until_ok(lambda: client.set(key, key))
        sys.stdout.write(key + "\n")
        sys.stdout.flush()


# The defaults of redis-py 8. Debian's older version has no timeout by default, and so never gives up.
shared_client = redis.Redis(
    "127.0.0.1",
    int(sys.argv[1]),
    socket_timeout=5,
    retry=Retry(ExponentialBackoff(cap=1, base=0.01), 10),
    retry_on_timeout=True,
)
for index in range(int(sys.argv[2])):
    Thread(target=write_keys, args=(shared_client, index), daemon=True).start()
sys.stdin.read()
