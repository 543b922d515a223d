"""Usage: python3 stock_reconnect.py PORT. Attempts one watched write for StockReconnectTest, which cuts the connection."""

import sys

import redis


def write_row(port: int) -> None:
    pipeline = redis.Redis("127.0.0.1", port).pipeline()
    pipeline.watch("{tag}row")
    pipeline.get("{tag}row")
    pipeline.watch("{tag}second")
    pipeline.multi()
    pipeline.set("{tag}row", "stale")
    pipeline.execute()


try:
    write_row(int(sys.argv[1]))
except redis.RedisError as error:
    print(error)
