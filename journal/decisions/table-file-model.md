# The model of table files

This describes the protocol of 0.3.0, which [staged copies](staged-copies.md) replaced.

**Problem.** Rows now reach a recipient as files beside its log. Raft protects only what is in the log, so holding, fetching, skipping and deleting a
file each need a rule of their own. `tables.pml` was written against the first draft of those rules, before the code.

**What it found.** The draft said: a replica that lacks a file takes a snapshot if *a* peer has applied the entry and no longer has the file. A rebuild
discards the replica's state first. The search `rebuild-on-first-answer` loses the whole shard with one disk, in 16 steps:

1. Replicas 1 and 2 hold the first file, and 0 and 2 the second.
2. Replica 2 applies both, flushes, and deletes them, as the disk budget allows.
3. Replicas 0 and 1 each hear from 2 first, and discard their state, although they could have exchanged their files.
4. Replica 2 loses its disk.

So every member must answer that it lacks the file. Writing the model also made four rules explicit that the draft had left open: "dropped" means ended
without a commit; a replica deletes by its own durable index, whatever the retained index is; a drop deletes the whole range, because rows that were
ingested before a crash travel in snapshots; and a replaced member stays until its successor has applied the logged files.

**Options.**

| Choice | Result |
|---|---|
| Add files to `explore.pml` | Not tried. It shows each group as one applied state, and these rules are about single replicas. |
| Model the retained index | Not needed. The model deletes at the earliest safe moment, which includes every later one. The index only saves rebuilds. |
| Liveness in LTL | Replaced by an invariant: some step toward the end of the log is enabled. It runs breadth-first, with shortest counterexamples. |
| Two files in the search of the drop | Did not end in 12 s on a busy machine, so it is a deep search and the default has one file and two crashes. |

**A failure.** An inline whose parameter `f` received the argument `1 - f` made `spin -a` expand without end, to 64 GB. Give such a parameter another name.
