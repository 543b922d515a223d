# stalls-7: two of three wait after a power cut (open)

**Found by** a model testing stalls. All nodes were killed, and one of a group's three did not return. For three coordinators a clean shutdown suffices.

**Why the power cut has no fix while a commit needs only two disks.** A and B return, and C does not. In one run both disks are current. In another, B and C committed a write that had not reached A, and B returns with a copy of its disk from just before.
Every remaining disk is the same in both runs, and the second has only one wrong disk. Resuming would lose an acknowledged write there, against promise 9. Waiting for all three disks, or for a revocation, before each acknowledgement would avoid it,
but then each pause of one follower halts writes. That was not built.

**The coordinators' clean shutdown.** Within the group the same argument holds: B and C may have resumed without A, and B may return with a copy of its cleanly shut down disk. A witness outside the group could grant their tokens,
such as a shard's log. So a fix is possible; it was not attempted, for lack of time. Five coordinators resume.
