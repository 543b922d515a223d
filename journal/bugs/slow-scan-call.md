# slow-scan-call: one `SCAN` call had no time limit

**Found by** a model [testing at the limits](../decisions/check-0.8-limits.md).

**How it showed.** On a fragmented map one call took 3.7 s under step-downs, and 44 s on overloaded servers. A stock client would time out at that cursor every time.

**Cause.** A call read up to 64 pages, each with its own timeout of 1.8 s. A failed page also discarded the pages before it.

**Fix.** Once a call can return a later cursor, it begins no page after half the router's timeout, and a page gets only the rest of that timeout. If such a page fails, the call returns what it has, and the next call gives that page the whole timeout.
A limit on the start of pages alone would have allowed 2.7 s, which is above the 2 s of Jedis.

**Test.** `SlowScanTest`, which fails without the fix.

**Cost.** A scan of slow shards takes more calls, and an outage is reported one call later. A tag of up to 1,000 keys still comes whole however long that takes, because a cursor inside it could expire.
