# Check of the fixes to the RESP router's proofs

A model that had not written them attacked the fixes of [routes-1](../bugs/routes-1.md), [resp-at-full-size](../bugs/resp-at-full-size.md) and [resp-9](../bugs/resp-9.md) on real processes, at a load of 40 to 320 on 32 cores.
It found [segments-1 and segments-2](../bugs/segments-1.md), and wrote their fix, which a [second model reviewed](#review-of-that-fix-and-test).

## What held

In each trial a client sent up to 600 kB to a stopped router, closed or half-closed, and wrote the same keys through another. These ran with the first of that fix's two conditions.

| Backlog | Trials that undid a later write |
|---|---|
| Loopback, with segments of 1.4 and 64 kB, CUBIC and BBR, tiny writes one at a time | 0 of 192 |
| 1 ms at 100 Mbit/s, and 20 ms at 20 Mbit/s | 0 of 36 |
| TLS, from loopback to 60 ms, with 3 Mbit/s or 1% loss | 1 of 70: a half-close with loss, as in segments-2 |
| Through a proxy, on loopback or at 60 ms | 0 of 50 |

Without that fix, backlogs in full segments of 1,448 bytes at 2 to 4 Mbit/s or with 1 to 2% loss undid nothing in 48 trials. Those at 2 Mbit/s did in 19 of 24 with 0.7.0.
The build from before the proof by short segments undid writes in 4 of 24 trials at 1 ms. The process that emulated the link may have stalled then; it was not traced.

The script of routes-1 undid none of 6,320 writes. Forty uses of plain writes, pipelines and transactions with redis-py, ioredis, node-redis, go-redis, Jedis and Lettuce gave the results of 0.7.0, except for the documented `UNKNOWN` of a stray `DISCARD`.

The changes to the table of recent writes and to the timeout of `bench` were only read, and showed no fault. No mixed cluster was run, since none of these commits changes a message or a format.

## Changed tests

| Test | Verdict |
|---|---|
| `withheldBytesProveAClientWhoseInputCannotBeRead` | Justified: it required the proof that lost writes. Its successors keep the abandonment's time and the complete replies. Its bound of 15 ms on the proof is gone with that proof. |
| The two setups of `CloseDetectorTest` that fill three quarters of the budget | As strict. The assertions are the same, and each still checks that reading is off. |
| `DelayedCloseTest` and `StalledStreamTest` | Stricter: expected failures became assertions. They use a fake clock. No case had a backlog that was both slow and in short segments, which is segments-1. |
| `ValkeyDifferentialTest` | Justified by a documented difference. The added `EXEC` is compared too, and draws no random number, so the seeded commands are the same. But it turns the check for a transaction's rest off for that connection, which only `InterruptedTransactionTest` and the stock clients' tests now cover. |
| `RespHalfCloseTest`, the long pipeline | It was a rerun until it passed: a router that cancelled most prompt half-closes would have passed within the two minutes. Replaced. |
| `RespConnectionTest` of `bench` | No race. The timeout counts only while the operation waits, and nothing else can end it. |

Four tests of `RespHalfCloseTest` needed a half-close within 50 ms of the last command, including the one with TLS. Each now measures that delay in the client, and repeats an attempt only if it reached 25 ms, whatever the replies were.
The first prompt attempt must pass the original assertion. All four failed against a router that cancels every half-close. They still need a router that does not pause for 1.5 s, like other tests that expect no write to time out.

## Review of that fix and test

**The fix of segments-1 is sound, but was incomplete.** Both conditions only refuse proofs, so they cannot lose a write. The offset 224 is that of `tcpi_rcv_ooopack`, and the count rose on a real lossy link.
Output counts only if it precedes the last interval, so a reset has three round trips to arrive. But the loss did not rule out quiet intervals, which caused [all traced remaining losses](../bugs/segments-1.md#the-second-fix).
The reviewer wrote that second fix, and nobody else has read it.

**The change of `RespHalfCloseTest` is justified, and stricter for the long pipeline.** This is by reading. Only the client's own delay repeats an attempt, and no reply can. The bound of 25 ms is safe: the router cancels at the third tick after the input,
the second comes at least 25 ms after it, and a poll lies between those two. A repeated attempt deletes or rewrites its key first where the replies depend on it. The test still needs a router that does not pause for 1.5 s.
