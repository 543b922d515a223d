# The operator's client and the HTTP layer

## Problem

Time to safe is measured on the caller's clock, retries included, so the client is part of the failover path. The HTTP
field names are a contract with scripts, and the server, the Java client and `--json` must not drift apart. The choices
below are reasoning unless they name a test or a figure.

## One route table and one converter

Protobuf's own JSON mapping was rejected: it writes 64-bit integers as strings, omits zeroes and nulls, and has no hex
form. Hand-written JSON for 26 routes would have existed three times. Module `httpapi` has one table from routes to
protobuf fields, and one converter driven by descriptors. A seeded test sends random messages of every route through both
directions, and another fails when a command or query has no route.

Proto3 cannot tell an absent field from its default, which is dangerous twice: a drain without `shard` would drain shard
0, and a start with `"stop_id": ""` (an unset shell variable) would release every default hold. So routes list their
required fields, and an empty `stop_id` is invalid.

## Hedging

A paused coordinator accepts connections and never answers, so a client that waits for one attempt waits for its whole
timeout. `HedgedCall` tries the next coordinator after 40 ms of silence, with at most one attempt in flight to each.

- A hedge is a second request with the same id, so a first command could answer `replayed: true`. Waiting for the slower
  reply would cost latency in exactly the case that hedging is for. Instead each call has a random `invocation`, and the
  coordinator reports a replay only when that differs.
- `step-down` has no id, so it is never hedged or retried once sent. A hedged `status` first finds a responsive node.
- Each attempt asks the node to answer up to 500 ms before the caller's deadline. Otherwise the reply that names the
  blockers would always arrive too late.

The client uses `HttpURLConnection` on pooled threads rather than Netty or `java.net.http`, because the CLI must load
it quickly. The alternatives were not measured.

## Finding a local cluster's processes

A pid file goes stale: the pid can be reused, and two concurrent starts overwrite each other's. `LocalCluster` instead
scans the process table for a command line with the cluster file's real path. That also treats a zombie as gone, which
matters in containers without an init process.

## Mistakes

- The first client treated every successful `outcome` query as a reply without an outcome. Its tests used only commands;
  `restore` found it.
- Netty closes a connection when the peer half-closes it, before an asynchronous response is written. Allowing
  half-closure was not enough: a pipelined request was still lost, as long as reading resumed after the end of input.
