# Acting on operations

## Problem

0.3.0 listed hot chunks and did nothing about them. A server could lead two hot shards, and a shard could own every hot chunk.

## Options (compared by reasoning)

| Option | Verdict |
|---|---|
| Add operations to the balancer's load | Bytes and operations have no fixed exchange rate, and a burst would move gigabytes of cold chunks. |
| A second mover of leaders, by operations | It would fight the one that evens out their counts. |
| Record a leader weight for each shard in the topology, and move single hot chunks only afterwards | Chosen. One rule evens out the weights, so its sum still falls with each move. |

A rate counts only if it lasted for a whole period of 15 s, and a weight changes only at a factor of 1.75. A chunk moves only if the busier of its two leading servers then has a tenth less. A shard's hottest chunk stays, since its
freeze costs the most and moving it alone relieves nothing.

On real processes, three chunks of one shard had 1,379 reads a second each. Within 25 s they were on three shards with three leaders, after four moves, and nothing moved in the next 54 s. All three shards were on the same three servers, which would not
relieve writes, so ties now go to the shard that shares the fewest servers. The gain in latency or throughput was not measured.

## Splitting chunks: a design, not built

A chunk's index is its position divided by a constant. That index is in the map, the routes, the copies, the write records, the size samples and the backups.

| Option | Assessment |
|---|---|
| Arbitrary boundaries | Every one of those structures changes, and each split must be ordered against moves, routes and retried writes. |
| Double the chunk count of the whole cluster in one action | Chunk i becomes 2i and 2i+1, with the same owner. Rows are keyed by position, so none moves, and the map's runs stay as many. |

Doubling is the smaller change. It needs a moment without copies, as after a stop with cleanup. Each directive, route and hint must carry the chunk count, and a shard must split its samples and map each write record to both halves. A backup must record the count of its cut.
That touches the shard's stored format and three models, so it was not begun. No split helps a single hot key.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/concepts/placement.md) has the outline.

`shardfence chunks` lists the chunks with the most reads and writes in the last second, from a sample of one in 13, and the largest chunks.
`locate KEY` tells whether a key is in one of them.

A shard is **hot** if for 15 s it has had more than 1,750 operations a second and 1.75 times those of the mean shard. Unless a hold is in place:

1. Leadership moves. A hot shard counts as several, so its server hands over the other shards that it leads.
2. If a shard has several hot chunks, all but the hottest move to shards with less busy leaders, within the daily windows. Each move must relieve the busier server by a tenth.
   For the next 10 minutes the balancer evens out bytes with other chunks.
3. If the load lies on several keys of one chunk, the chunks are [split](../../docs/concepts/splits.md), and step 2 separates the halves.

One shard serves all operations on one key or `{tag}`.

Load is not evened out more finely than that. With hashed keys it follows the bytes, so a server with a larger disk also applies more writes.
