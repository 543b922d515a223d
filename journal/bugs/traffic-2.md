# traffic-2: a lagging coordinator's map kept erasing the hints

**Found by** a model that recorded traffic under faults. Coordinator 3 was down while a chunk moved through 16 shards. The other two then failed, and it returned. Every `GET` through an idle router failed with "its owner was not found". With no coordinator at all they succeeded. 0.7.0 has the bug too.

**Cause.** From its fifth attempt, each retry requests a refresh of the map, every 200 ms. Each page deleted the hints, even if it had the same version as the last. The operation began again at the first owner, and its growing backoff let it take ever fewer hops between two refreshes.

**Fix.** `RouteTable` ignores a page that repeats the version which it has installed, if a shard has reported a later one. A stale map therefore deletes the hints once.
`SCAN` had the same fault, and its refusals named no map version. They now do, in a field that a receiver may ignore.

| Option | Why not |
|---|---|
| Keep the hints whenever the page is older than the highest reported version, as the report proposed | While chunks move, most pages are slightly older than that. A hint to a shard that has since lost the chunk and its quorum would then override newer pages, which is [limits-3](limits-3.md) again. |
| A version for each hint | A refusal names only the shard's version, which is an upper bound, so the same hints would survive. |

**Cost.** If a chunk has returned to the owner that the stale map names, and the hint points at a shard without a quorum, the page no longer corrects the route by chance. That was [hints-1](hints-1.md), which a search from the map's owner has fixed.
A client that only scans, against servers of 0.7.0, still loses its hints. An ignored page ends its refresh, which saves requests.

**Test.** `RoutingWithoutQuorumTest.outdatedMapDoesNotInterruptALongChainOfHints`, for reads and for a scan.
