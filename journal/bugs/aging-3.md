# aging-3: a restart during a long merge blocked all other merges

**Found by** a model testing long-lived clusters.

**How it showed.** After one server was down for 10 s, no short merge ended until the long one had. One run reached 226 layers.

**Cause.** The absent server's item passed to another, whose two merge threads then both ran the long merge. A short merge's item queued there.

**Fix.** A server has three slots, and one merge gets at most two.

**Test.** `MergeSlotsTest`, which covers the rule but not its use by `ServerWorkers`.

**Rejected.** One of two slots for each merge. The restart would then double the time of the long merge.

**Cost.** Up to 100 MiB more memory on a server that runs three items.
