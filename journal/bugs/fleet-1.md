# fleet-1: some RESP operations time out at full size, beside jobs

Open, and not traced. No promise is broken: each failure is an `UNKNOWN` or `UNAVAILABLE`, and both recorded histories passed. It misses the target of no failed RESP operation.

**Found by** a model, in one run of 575ce79d on 400 servers with 4.0 million RESP writes. 3,014 operations failed with the connections that a zone's power loss closed. Another 157 timed out:

| When | Count |
|---|---|
| Copying of a reshard of 75% | 14 |
| The zone was down | 52 |
| 64 drains ([fleet-2](fleet-2.md)) | 69 |
| A reshard of all chunks, with stops | 22 |

Of their messages, 107 were "has no reachable leader", 28 "has not replied", 21 "did not receive the confirmation in time" and 1 "refused the connection".
The unthrottled preload of 16 KiB rows also had about 2,300 refusals, which `bench` retried without recording their messages.

**Control.** The Java clients failed none of 24.6 million writes. Their slowest took 2.0 to 2.8 s in those phases, which exceeds RESP's timeout of 1.8 s.

**What is known.** In three of the phases, one server that was about 80% busy had a replica for over half of the 200 slowest writes. The earlier long episodes on one loader, with 50 to 100 failures a second, did not recur, but stolen CPU time was 2% instead of 14%.

**Next steps.** Fix fleet-2, and record each failure's router and shard in `bench`.

**Test.** None: it has shown only at full size.
