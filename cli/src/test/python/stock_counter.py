"""Usage: python3 stock_counter.py PORT COUNT. Increments the key "counter" with WATCH, for StockTransactionsTest."""

import sys

import redis


def increment_counter(pipeline):
    value = int(pipeline.get("counter"))
    pipeline.multi()
    pipeline.set("counter", value + 1)


client = redis.Redis("127.0.0.1", int(sys.argv[1]))
for _ in range(int(sys.argv[2])):
    client.transaction(increment_counter, "counter")
