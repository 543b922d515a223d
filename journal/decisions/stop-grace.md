# A stop aborts undecided moves at once

## Problem

Aborting a move discards its copied bytes. Letting nearly finished moves commit first saves them, but the operator waits.

## Options

Both are built. With the setting `stop_grace_ms` the leader delays the proposal of a stop, and opens no moves, until no undecided
move has 4 MiB or less to copy, or until the period ends. The deadline is checked on reports and on the 50 ms tick. A delayed stop is
indistinguishable from a late one, so the protocol and the model are unchanged. Each new leader starts the period again, which is why
it is limited to 1 s. Reshard copies survive a stop and are not awaited.

## Measurement

3 servers, 256 chunks of 1 MiB, 500 Zipf writes/s, data in memory, on a machine with a load average of 50 to 70. Each run sent 12 stops
over HTTP, 0 to 200 ms after a start. The settings alternated on one cluster, so later runs are warmer. Wasted bytes are
`copy_sent_bytes_total` minus the bytes moved. No commit followed any of the 144 stops within the 100 ms that each was held.

| Concurrent moves | Grace | Stop p50, ms | Stop maximum, ms | Wasted MiB per stop |
|---|---|---|---|---|
| 2 | 0 | 16, 14, 11 | 49, 36, 28 | 1.2, 1.5, 1.8 |
| 2 | 100 ms | 119, 72, 32 | 152, 102, 52 | 0.5, 0.0, 0.0 |
| 250 | 0 | 20, 14, 19 | 68, 30, 31 | 1.5, 2.9, 3.2 |
| 250 | 100 ms | 128, 122, 121 | 148, 141, 175 | 2.1, 3.0, 2.2 |

## Decision

The default is 0. With two moves the grace period saves under 2 MiB a stop and makes the stop 3 to 8 times slower. With 250 slots it
always runs out and saves nothing, because queued small moves count as nearly finished and begin as others end. What bounds the waste
is the copy order: small copies finish one by one, so a stop discards about 3 MiB although it aborts about 100 moves. A 64 MiB move
is seldom within 4 MiB of its end, so by reasoning the grace period would rarely save one; that was not measured.
