# Table files are pulled in pieces, on their own thread, with direct I/O

The pull protocol stands. The threads, the exports and the verification have [changed since](pacer.md); `TransferBenchmark` is in commit e40c0ae.

## Problem

A recipient should take 165 MiB/s on 4 cores and relay two thirds of it, at under 5 CPU-seconds a GiB, without delaying the
thread that serves users. Copies through the log cost about 40.

## Roofline

Measured on the 4-core machines of `dense` with small probes, before any design:

| Step | Cost |
|---|---|
| Buffered write to fresh page cache | 5 to 6 CPU-s/GiB, because the hypervisor faults each page in. A sync of 64 MiB delays the log's by 11 to 34 ms, one of 1 MiB by 1 to 3. |
| Direct write from a reused buffer | 0.2 to 0.4 CPU-s/GiB, 1,000 MiB/s in writes of 256 KiB; the log's sync stays at 1 to 3 ms |
| Link | 150 MiB/s for each pair of machines. With 512 KiB in flight, 121 MiB/s at idle latency; beyond about 1 MiB, stalls of 200 ms. The queue is the pair's, so a second connection protects nothing. |

Estimated from typical speeds, for each GiB received: socket reads and writes 0.6 s, four copies in memory 0.3 s, two CRCs 0.1 s, the direct write 0.3 s, and TLS 0.6 s.
That is about 2 s. The rest is waking threads: about ten times for each of 4,096 pieces.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do the bytes flow? | Through the deterministic core as opaque `ByteString`s, which it never reads | From file to socket by `sendfile`, outside the core. It does not work with TLS or direct I/O, and the simulator would not run the real code. |
| Which thread encrypts and copies? | A second event loop for a new lane. A first byte before TLS tells the acceptor to move the connection. | The logic thread, as at first: it would do the work that the second loop now does (1.6 to 1.9 s/GiB below). |
| How are files written? | Direct I/O | Buffered with a sync for each MiB, the first version. The probes showed that its page faults alone exceed the CPU target. |
| Where does a relay read? | The last 64 pieces written, then the disk | Always the disk, which would add two thirds to the device's traffic |
| Memory for pieces | A pool of heap arrays; a dropped piece is simply collected | Reference-counted direct buffers save two copies, but make every path in the core responsible for a release. Fresh arrays would allocate 1.7 GiB for each GiB. |
| What may a receiver ask for? | Only bytes that the source has announced | Parking requests at a relay until the bytes arrive. Parked requests fill the window for that peer, so three chains in a cycle deadlock. |
| Order of files | Oldest first, but each gets a piece every 200 ms | Strictly oldest first: the next node cannot tell a queued file from a stuck relay, and fetches it twice. Round robin: all files end together, and the pipeline then runs empty. |
| Checksum | CRC-32C and CRC-32 of the whole file, computed while it is written | One for each piece. It would name the faulty source sooner, but corruption is rare, and a retry costs one file. |
| Verification at start | When the file is first needed | At start, which would read gigabytes that are retained for a lagging replica |

None of the rejected options but the first two versions was built; their costs are reasoned from the probes.

## Result

`TransferBenchmark`, a donor and a chain of three in one process, without TLS, capped at 165 MiB/s, on a shared machine with a load average of 25. CPU-seconds for each GiB
that one replica receives, the donor's share included, in three rounds after the first:

| Logic thread | Table loop | Writers | Readers | Process | Allocated |
|---|---|---|---|---|---|
| 1.0 to 1.1 | 1.6 to 1.9 | 1.3 | 0.5 to 0.6 | 4.6 to 5.0 | 0.21 GiB |

On the machines of `dense`, with TLS, a recipient's whole process took 7.1 CPU-seconds a GiB without users, and 9 to 13 with them. The target of 5 is missed.

`RandomTransferTest` passed 1,500 seeds of loss, duplication, reordering, cut links, restarts, full and stalled disks, and lost, torn and corrupt files.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/transfers.md) has the outline.

### The path of a byte

1. A replica of the donor reads rows, takes their count and digest, and writes a table file into memory.
2. It takes the file's checksum, decodes the file, compares the rows with the digest, and checks the index against the blocks. A file that differs is discarded.
3. Each recipient pulls the file in pieces of up to 256 KiB, and writes it with direct I/O, which the file system must support.
4. It reads the file back from its disk, and compares the checksum. Only then may the file be ingested. If that fails, the rows are sent again.

All of that runs on threads of low priority. The thread that serves users sees only that a fetch began and how it ended.

### Fetching a file

A node fetches from the first of its sources that works. It serves every file that it holds or is still receiving, so a shard's replicas form a chain.
Files that restore a replica go first, then relayed ones, then the oldest.

| Event | Result |
|---|---|
| The file does not fit, with 2.5 [reserves](../../docs/operating/disk-space.md) left over (0.5 for a rebuild's file) | The fetch is refused before it starts |
| A request or piece is lost | It is requested again after 0.4 s plus three round trips |
| The source disconnects | The fetch resumes at the next source after one round trip, from the same offset |
| The source's backlog exceeds 250 ms, and another's is under half of that | The fetch continues there, because a pair of machines can be slower than either |
| The source is silent, or lacks the next bytes | The same, after 1 s |
| The checksum differs | The fetch fails. A follower tries its next source; otherwise the rows are exported again. |
| No source has the file; none supplies anything | The fetch fails after 1 s; after 10 s, unless a source that answers waits for its `--server-rate` |
| The node restarts | Its exports and arriving files are gone |

A file of a copy takes as many rows as made 16 MiB in the shard's last export: at most 96 MiB of them, and fewer if that would take over 2.5 s. Rows that compress worse than those before them make a larger file.

A node holds one file for each export in progress (8, or up to 10 with as many cores, and as many again for other leaders), 48 MiB of requested pieces, and 32 MiB of recent ones for the next node of a chain.
