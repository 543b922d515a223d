"""A payments ledger on Shardfence, through the stock redis-py client. payments.md explains it.

Usage: python3 payments.py PORT MERCHANT
"""

import json
import random
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import redis

T = TypeVar("T")
TRANSIENT_ERRORS = ("UNKNOWN", "UNAVAILABLE", "OVERLOADED")
RETRY_TIMEOUT_S = 60
PAGE_SIZE = 100


def run_with_retries(action: Callable[[], T]) -> T:
    """Repeats `action`, which must be idempotent, because an attempt that failed may have been applied."""
    deadline_s = time.monotonic() + RETRY_TIMEOUT_S
    while True:
        try:
            return action()
        except (redis.ResponseError, redis.ConnectionError, redis.TimeoutError, redis.WatchError) as error:
            is_permanent = isinstance(error, redis.ResponseError) and not str(error).startswith(TRANSIENT_ERRORS)
            if is_permanent or time.monotonic() > deadline_s:
                raise
            time.sleep(random.uniform(0, 0.02))


class Ledger:
    """The rows of one merchant. They share the merchant's {tag}, so they can change together and be read in order."""

    def __init__(self, client: redis.Redis, merchant: str) -> None:
        self.client = client
        self.prefix = f"{{{merchant}}}"

    def ingest_payment(self, payment_id: str, date: str, cents: int) -> None:
        """Writes the payment and its index entry together, unless they exist."""
        key = f"{self.prefix}:payment:{payment_id}"
        payment = json.dumps({"id": payment_id, "date": date, "cents": cents, "refunded_cents": 0})
        run_with_retries(lambda: self.client.msetnx({key: payment, f"{self.prefix}:date:{date}:{payment_id}": key}))

    def refund_payment(self, payment_id: str, refund_id: str, cents: int) -> bool:
        """Applies the refund once, however often it is called. Returns False if it exceeds the rest of the payment."""
        payment_key, refund_key = f"{self.prefix}:payment:{payment_id}", f"{self.prefix}:refund:{refund_id}"

        def try_refund() -> bool:
            with self.client.pipeline() as transaction:
                transaction.watch(payment_key, refund_key)
                stored_payment, stored_refund = transaction.mget(payment_key, refund_key)
                payment = json.loads(stored_payment)
                payment["refunded_cents"] += cents
                if stored_refund is not None or payment["refunded_cents"] > payment["cents"]:
                    return stored_refund is not None
                transaction.multi()
                transaction.mset({payment_key: json.dumps(payment), refund_key: cents})
                transaction.incrby(f"{self.prefix}:refunded_cents", cents)
                transaction.execute()
                return True

        return run_with_retries(try_refund)

    def get_refunded_cents(self) -> int:
        return int(run_with_retries(lambda: self.client.get(f"{self.prefix}:refunded_cents")) or 0)

    def list_month(self, month: str) -> Iterator[dict[str, Any]]:
        """Yields the payments of a month, such as 2027-01, by date."""
        command = ["RANGE", f"{self.prefix}:date:{month}-01", f"{self.prefix}:date:{month}-32", "WITHVALUES"]
        command += ["LIMIT", str(PAGE_SIZE)]
        after: list[str] = []
        while index_rows := run_with_retries(lambda: self.client.execute_command(*command, *after)):
            yield from map(json.loads, run_with_retries(lambda: self.client.mget(index_rows[1::2])))
            after = ["AFTER", index_rows[-2]]


def main() -> None:
    ledger = Ledger(redis.Redis("127.0.0.1", int(sys.argv[1]), socket_timeout=5, decode_responses=True), sys.argv[2])
    payments = [(f"p{index}", f"2027-{1 + index % 2:02}-{1 + index % 27:02}", 1000) for index in range(300)]
    # Each of ten payments gets twelve refunds of a tenth, so two are declined. Every request arrives twice.
    refunds = [(f"p{index // 12 * 2}", f"r{index}", 100) for index in range(120)]
    with ThreadPoolExecutor(8) as workers:
        list(workers.map(lambda payment: ledger.ingest_payment(*payment), payments * 2))
        results = list(workers.map(lambda refund: ledger.refund_payment(*refund), refunds * 2))
    january = list(ledger.list_month("2027-01"))
    print(f"refunds accepted: {sum(results) // 2} of {len(refunds)}, {ledger.get_refunded_cents()} cents")
    print(f"2027-01: {len(january)} payments, from {january[0]['date']} to {january[-1]['date']}")
    print(f"2027-01: {sum(payment['cents'] - payment['refunded_cents'] for payment in january)} cents net")


if __name__ == "__main__":
    main()
