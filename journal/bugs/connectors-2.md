# connectors-2: idle watches block large commands, and a blocked SET undoes a later write

**Found by** a model testing the clients. With `-Xmx384m`, 473 connections each watched 1,024 keys and stayed idle. Every large command then had no reply for as long as they stayed. When they closed, a `SET` from over 60 s earlier overwrote a later write.

**Cause.** Three gaps. The budget closed only clients that stalled inside a command or a reply, and a watch is neither. A wait for memory had no timeout. And `OutageClock` did not count that wait.

**Fix.**

- While others wait, a watch of over 16 KiB is discarded after 0.5 s, and its `EXEC` replies null. Its age counts and not its idle time, because a pool goes on using a connection that lacks an `UNWATCH`.
- `ConnectionMemory` ends each wait after 25 s with `OVERLOADED`, in the parser, before an operation, and before a page of `RANGE` or `SCAN`. The parser has a [shorter timeout](known-27.md) if it holds much. It never refuses a command's name: behind a refused `MULTI`, the queued writes would run as plain ones.
- A wait of 1.8 s or more counts in `OutageClock`. A connection without memory does not read ahead, so input is dated from before its waits until a poll has found the socket empty.

**Test.** `MemoryWaitTest`. The script passes with 700 idle watches.

**Cost.** Under memory pressure a large watch can fail without a conflict, and a command that would have succeeded after 25 s gets `OVERLOADED`. A pipeline that never empties its socket has its writes refused once its long waits total 30 s, until it does.

**Rejected.** Counting every wait would expire the writes of a bulk load that makes progress. One timeout of 10 s was built first, but a correct client behind 2,500 stalled `SET`s can wait nearly that long on a busy machine.

**Not changed.** A frame on the peer port still waits without a timeout. The Java client has its own, and a shard asks it before it applies a late write. By reading, an HTTP body never waits for memory, and a large query waits for half of its timeout.
