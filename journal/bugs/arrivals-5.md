# arrivals-5: a shard on old disks serves a range that has since left it and returned

**Open.** Found by a model reading the limits of [the arrivals](../decisions/missed-arrivals.md), and reproduced in the simulator.

**How it shows.** A range moves from shard 0 to shard 1, takes writes, and moves back. Shard 0 then goes on from disks before both moves. It owns the chunks of the map, serves their older rows, and `status` names no range.

| Case | Cause | Fix left to try, and its risk |
|---|---|---|
| All its replicas and commit witnesses start on old disks. | It has no doubt, and the digest of its chunks matches. | Each directive names the shard's last closed arrival, and a shard with a lower map version begins a check. A correction that changes no chunk does not raise that version, so the check could repeat for ever. |
| Its sole survivor was down during `recover --coordinators`. | The recovery replaces the arrivals by those that some shard lacked then. | The recovery also logs every shard's acquisitions. That is up to 256 for each shard, so it needs new log entries in parts. |

Neither was built, because both change the protocol. By reading, two more cases lack the evidence: moves from before cluster version 9, and departures beyond a shard's latest 65,536.

In each case the shard has also lost its own writes of that time. `recover --lost-nodes` says that it may have. After a start on old disks [nothing does](disks-2.md).

**Test.** Both cases of `ReturnedRangeTest`, expected to fail.
