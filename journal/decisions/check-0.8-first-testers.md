# The first search for new bugs after 0.7.0

Three models that had not written the code tested 0.7.0 on real processes, with the lists of promises and known bugs: one the core, one the clients, and one the operator's tools. They found 30 bugs, nearly all by reading the code first.
Their records are `kernel-1` to `-8`, `connectors-1` to `-12`, `procedures-3`, `-4`, `-6`, `-7` and `-10`, `recovery-11` to `-14`, and the second half of `recovery-5`, in [bugs/](../bugs).
Six more models then attacked the fixes, and found 20 more (`check-0.8-*`). Over half of those were new with a fix, or gaps in it.

## What held

- Four recorded runs of 19 minutes in all, with kills, pauses, cut links, wrong disks and rebuilds: about 960,000 definite operations, 199 aborts and 389 terms, without a violation.
- Ten stops on a link of 20 Mbit/s with step-downs, four of them with 250 moves in flight, answered within 1.3 s.
- 150 s with 14 faults and 63 reshards, with 191 scans across routers and 39,218 increments.
- A rolling upgrade with a partial rollback and the finalization, and 149 backups on mixed releases that equalled a model, through restores of volumes, recoveries, merges and prunes.

Network delay was not tested.

## Leads that nobody has tried

All are by reading, unless they say otherwise.

| Area | Lead |
|---|---|
| Copies | A batch of changes times out after 4 s without a pending reply, so one changed row of 1 MiB would never cross a link below about 2 Mbit/s. |
| Copies | A kept copy that resumes raises the bytes of `ThrottleLedger` at once, and a leader change within a second may charge them as excess. |
| Splits | A split needs a tick without a committed move, so a long drain of small chunks may postpone it until its end. |
| Repair | Each heartbeat resets a server's silence, so one in a crash loop is never repaired. `repair approve` lasts an hour, and so also approves a second outage. |
| Repair | Among three servers, the removal of a successor that never started is rejected, although `status` advises it. |
| Rebuilds | How often ordinary maintenance overlaps two rebuilds, and so leaves `damaged-TIME/`, is unknown. A dispute that no server could save still ends after two rebuilds. |
| Backups | After 1,024 leader changes of one shard between two backups, the second begins a new history, which every prune then keeps. |
| Recovery | `recover --lost-nodes` compares only parent histories, so a coordinator from two recoveries ago may plan it. `repair accept-loss` exits 0 at once if the leader has no report of the shard yet. |
| Membership | `node replace` never adds the topology's other nodes to an outdated cluster file. `--hosts-file` reuses the name and directory of a removed last server, and trusts a mark of the file that an abort over HTTP does not clear. |
| Upgrades | A finalization during a scheduled backup's short hold exits 3, and advises `start`. An `AdminClient` that lags one version throws on an unknown enum value. |
| Java client | Seen once: `abort(id, "")` and a call after `close()` throw instead of returning an outcome. One pending read of an unavailable shard holds the session's floor, and slowed a healthy shard's writes by a third. |
| Java client | `ReplyReservations` has one queue for each peer, so 31 large writes of a frozen chunk may block that peer's other shards. |
| RESP | A `SCAN` cursor with a handle is not relayed, so a cut link between two servers makes it `UNAVAILABLE`. With TLS the connection limit is below 10,000 under 1.25 GiB of heap. An `MGET` above 4 MiB fails after 65,536 other writes on its server. |
| RESP | Seen once: `STRLEN` of two values of 1 MiB exceeds a transaction's result limit. Over 1,024 slow ranges on one replica would evict each other's snapshots. |
