"""Overwrites and syncs one page of a file until standard input ends, and prints percentiles of the duration as JSON.

It is a process of its own, so that nothing but the disk and the scheduler delays it.
"""

import json
import os
import select
import sys
import tempfile
import time

INTERVAL_S = 0.005
PAGE = bytes(4096)


def main() -> None:
    durations_ms = []
    with tempfile.TemporaryFile(dir=sys.argv[1]) as file:
        while True:
            start_s = time.monotonic()
            os.pwrite(file.fileno(), PAGE, 0)
            os.fdatasync(file.fileno())
            durations_ms.append((time.monotonic() - start_s) * 1000)
            if select.select([sys.stdin], [], [], INTERVAL_S)[0]:
                break
    durations_ms.sort()
    print(json.dumps({f"sync_p{rank}_ms": durations_ms[len(durations_ms) * rank // 100] for rank in (50, 99)}))


if __name__ == "__main__":
    main()
