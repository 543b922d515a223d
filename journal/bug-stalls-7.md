# stalls-7: two of three wait after a power cut (open)

**Found by** a model testing stalls. All nodes were killed, and one of a group's three did not return. For three coordinators a clean shutdown suffices.

**Why the power cut has no fix while a commit needs only two disks.** A and B return, and C does not. In one run both disks are current. In another, B and C committed a write that had not reached A, and B returns with a copy of its disk from just before.
Every remaining disk is the same in both runs, and the second has only one wrong disk. Resuming would lose an acknowledged write there, against promise 9. Waiting for all three disks, or for a revocation, before each acknowledgement would avoid it,
but then each pause of one follower halts writes. That was not built.

**The coordinators' clean shutdown.** Within the group the same argument holds: B and C may have resumed without A, and B may return with a copy of its cleanly shut down disk. So only a witness outside the group could grant their tokens. None was built. By reasoning:

| Witness | Verdict |
|---|---|
| A record on each of some servers | Unsafe. Nothing restores such a record, so servers whose disks are replaced one after the other, each within promise 9, forget that a token was used. |
| A shard's log | Safe with three replicas, but of no use if the missing machine also ran one of them: that shard then needs the coordinators to grant its own tokens. |
| The same, with a token that exempts from revocation, as a server's does | A regression. One machine is shut down and a second crashes: today the coordinators resume by revocation and then cancel the server's token. Each would wait for the other. |
| A shard's log, without that exemption | Possible, for coordinators that stop within about a second of each other while that shard has all its servers. The coordinators' safety would then also rest on that shard's disks and on every `--trust-disks` there. That was judged too high a price for the case. |

Five coordinators resume.
