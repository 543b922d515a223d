# Ten shards for each server, on about ten copysets

## Problem

A replica moves as the store's own files, far more cheaply than chunks. With three shards for each server a replica was a ninth of a server's rows, so a repair had nine recipients, and chunk moves had to even out what whole replicas could not.
Ten [scattered](scattered-shards.md) shards for each server gave it 30 copysets and 54 peers. The chance that simultaneous failures lose rows is proportional to the copysets, and each peer costs heartbeats.
Placing 10,000 shards on 1,000 servers also took 11 s, for `shard add` on the coordinator's thread.

## New shards

The earlier greedy choice now places a group of shards at once. The groups have four shards at first, and shrink to one as the batch ends.

| Option | Result |
|---|---|
| Equal groups of three | By reasoning: 4,000 shards on 400 servers leave one server with 27 replicas and the others with 30, and a single further shard cannot even that out. |
| **Groups of at most half of what each server has yet to get** | 9.7 copysets and 19 peers. Counts are 30, or 29 to 31 in zones of 134, 133 and 133. Each server also has about two single shards, which move without a new copyset. |
| Those groups within the earlier limit on scattering | One of 24 servers had only 6 peers. Groups are now always scattered. |

Zones and hosts are compared as numbers in a plain loop. By itself that takes 10,000 shards from 11.2 s to 0.37 s, and the groups take it to 0.25 s. So `shard add` no longer has a limit of its own.

The coordinators compute `add_shards` when they apply it. An entry without `shares_copysets` therefore keeps the earlier result, which a test compares with hashes from the build of 0.6.2.

Clusters of at most 20 servers keep their placement and their moves. The limit on scattering already gives them about ten copysets, and their few busy peers [save packets](peak-writes.md).

## Moves

Evenness and few copysets conflict. One added server among 400 should take one replica from each of 30 servers, which is up to 30 new copysets. Taking whole groups would leave its donors 13% short.
So the bound is on the mean, which alone decides the risk:

- A replica joins an existing copyset if the recipient stays within its final count. The shards of one copyset are drafted one after the other, so that they move together.
- Above a mean of 12, the recipient may exceed its count by 15%, and a move for evenness splits a group only for that gain.
- Donors that stay at or above their share give first, so that none needs a replica back.

[Placement](../measurements/releases.md#copysets-of-a-development-build-of-070) has the results at 400 servers. These three rules were measured only together. Without them and without groups, the same repair
had 30 sources instead of 16 and left 30.1 copysets instead of 9.8. The same growth copied equally many replicas, and left 27.3 copysets instead of 12.0.

With 60 servers, seven rounds of one failure and one added server took the mean from 9.7 to 12 in two rounds, and it then stayed between 11.9 and 12.6. The price is in the repairs: above 12 they copied 35 to 46 replicas for 30 lost ones, because
a group goes to one server, which then passes single shards on. Choosing all successors together could avoid that, and was not built.

## Wrong guesses

- **Replica counts within one need no chunk moves.** The shares tolerated 2%, and one replica in 30 is 3.3%. A shard's weight affects three servers, so the fit changed weights by 4% each way, and a new cluster of 400 servers began with chunk moves.
  From 25 replicas a server the tolerance is now 3.5%. Where a dead server's zone is small, its other servers exceed that, and some chunks still move: 4 replicas' bytes at 30 servers, measured before this change.
- **The least loaded servers are distinct recipients.** A server with 29 replicas took one, and then tied with all others. Five of 25 recipients got two, which arrive one after the other, so a sixth of the bytes would take half of the time.
  Ties now go to a server that receives nothing. That gave 30 recipients, and a removal of 40 servers copied 1,233 replicas instead of 1,270.

## Real processes

One run on one machine, with 21 servers, 21 shards and 200 MiB of JSON rows, without concurrent writes, and before the last rule on ties. An export afterwards equalled all 459,519 rows.

| Step | New replicas | Recipients | Chunk moves | Mean copysets | Replicas of a server |
|---|---|---|---|---|---|
| `shard add --count 189` | | | 204 MB | 9.6 | 30 |
| Two servers added | 54 | 2 | 0 | 12.0 | 27 to 28 |
| `kill -9` of a server with 27 or 28 replicas | 35 | 16 | 0 | 12.0 | 28 to 29 |

## Not done


- No recipient takes over a slow one's queued replicas, and the time of the last tenth was not measured.
- Existing shards are not regrouped. A cluster that has 30 copysets a server keeps them.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/concepts/placement.md) has the outline.

### Shards and copysets

A replica travels as the store's own files, which costs far less than moving its chunks. So `init` creates ten shards for each server. A replica is then 3% of a
server's rows, whole replicas are enough to even out the disks, and many servers share each repair.

A **copyset** is a distinct set of servers that has all replicas of a shard. The chance that simultaneous failures lose any rows is proportional to the number of copysets, so groups of up to four
shards get the same servers.

| Shards for each server | Recipients of a repair | Peers of a server, among 400 | Copysets of a server |
|---|---|---|---|
| 1 | 3 | 2 to 6 | 1 to 4 |
| 3 | 9 | 17 | 9 |
| 10, the default | 30 | 19 | 10 |

A moving replica follows the other shards of its copyset where that keeps the servers even. Above a mean of 12 copysets a server, it does so even if its new server
gets 15% more than its share. Other replicas then move to even that out, so such a repair copies up to half as much again.

The bound is on the mean. A server that was added later can be in up to 30 copysets. A cluster of at most 20 servers does not count copysets: there most shards of a server share a few peers, which saves packets.

### Add servers

```console
$ shardfence node add --hosts-file new-hosts   # then start the new servers
```

The new servers are filled with whole replicas from all others, each copied once. Add them in one command, and equally many to each zone. No `shard add` is needed while at least five shards remain for each server.

To give a running cluster ten shards for each server, add the missing ones in one command:

```console
$ shardfence shard add --count 3600   # 400 servers that have 400 shards
```

The balancer fills them by chunk moves, within its windows, limits and holds. In this example that moves 90% of the rows once. If you add servers too, start them first.
Only the shards of one command share copysets, and only if they give each server more than ten replicas.
