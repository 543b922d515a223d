# The peer transport

The logic needs unreliable messages with a prompt hint when a peer dies, for up to 1,000 machines whose routers each
talk to every server.

## Decisions (reasoning; the alternatives were not built)

- **Both sides send over one connection for each lane.** One connection for each direction is simpler, but doubles the
  sockets and TLS handshakes, and replies cannot carry the TCP acknowledgements. A new inbound connection always
  replaces the present one, which also clears a half-open connection to a restarted peer.
- **Deferred tasks have their own queue.** Netty runs tasks that add tasks before it polls again, so logic that keeps
  deferring itself could starve the sockets. A turn ends after 2 ms.
- **A send during a reconnect backoff is queued, and the backoff is at most 40 ms.** Failing it at once would let a
  caller that retries on disconnect spin; a long backoff would hide a dead coordinator from a stop.
- **`TCP_USER_TIMEOUT` of 5 s instead of pings.** It costs nothing on an idle connection.
- **One certificate for all nodes.** A node added later needs no CA, and a node key already grants everything. The cost
  is that one leaked key means new credentials for the whole cluster.

## Measurements

Two runtimes in one JVM on loopback, on a 32-core machine with a load average near 25, one run each. Every message
gets a small reply.

| | Plain | TLS (BoringSSL) |
|---|---|---|
| Round trip, 256 bytes | 102 µs | 115 µs |
| 256 bytes, 256 in flight | 523,000/s | 487,000/s |
| 1 MiB, 8 in flight | 1,480 MB/s | 1,360 MB/s |

The round trip equals the 0.11 ms measured earlier for this machine's loopback, so nothing was tuned further.

A cluster of four nodes in a network namespace had its loopback interface down for 3, 7 and 30 s. Twelve writes then
completed 0.64, 0.72 and 0.19 s after it came back (one run each). This is not silent loss, because the sender's kernel
sees the missing route; a first attempt with `netem` did nothing, as this kernel lacks it.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/deployment.md) has the outline.

A node talks to one process of each peer. If a second one connects, as from a cloned machine or a copied data directory, it asks the address that it has for that peer.

| At that address | Result |
|---|---|
| One of the two answers | It stays. The other logs `another process runs as this node`, and exits 1. |
| Nothing answers within 1 s, and the cluster files of both give them the same address | The newer one stays, as after a reboot. |
| Nothing answers, and their addresses differ | The newer one waits until the other's connections end. Those of a dead or cut-off machine end within 25 s. |

So a copy takes over from an original that is stopped or cut off, and exits when that returns. Groups of three or more treat each change as a restart with an
[old disk](../../docs/internals/recovery.md#recovery-from-an-old-or-empty-disk), and lose nothing. A shard with one replica would lose the writes that the copy had acknowledged.
So peers accept a server of such shards only if it answers at the listed address, and until then it is [unverified](../../docs/concepts/histories.md) and serves nothing.
A copy of the only coordinator answers only if it runs at the listed address, and the stops and aborts that it acknowledges are lost with it.
