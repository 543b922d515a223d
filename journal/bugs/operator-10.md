# operator-10: a founder that died left its shards forming

**The remainder was fixed in 0.7.0** by [explicit history](../decisions/explicit-history.md): the permit stays, but the lost founder is replaced before the shard becomes active. One cut link between two founders now does keep a shard forming, which is accepted because it has no data. `FirstStartTest.shardSurvivesAFounderThatDiesAsSoonAsItIsActive` covers it. The rest of this file describes 0.6.2.

**Found by** a model testing the operator's commands. A server died just before `shard add`. The new shards never formed, and the server could not be removed, until `recover --trust-disks`.

**Cause.** A founder cannot tell a first start from one on a wiped disk, so it recovers like any replica, and needs both peers.

**Fix.** The coordinator knows what the founders cannot: a shard gets no directive, and so no data, while it is forming. A waiting replica's heartbeat names its recovery. If it waits only for lost servers, the leader confirms its
leadership, checks that the shard is still forming, and permits that recovery to go on. The disk may be old, but the earlier starts ended before the shard had data, and this one has acknowledged nothing. A delayed permit is
therefore harmless. If an old disk has forgotten an election, the [branches](../decisions/diverged-logs.md) settle it.

| Option | Why not |
|---|---|
| Choose only reachable founders | A founder can still die a moment later. |
| Founders go on when a quorum has only the first entry | B and C commit data without A, and B returns with a wiped disk and the old topology. A and B then found the group again. |
| Change the founders in the topology | Servers know different versions, and two first entries would share an index and a term. |
| Permit after a few seconds | A new cluster whose third server starts late would begin without redundancy. |

**What remains.** If a founder dies between two peers' elections and its answer to the third, a matter of milliseconds, the shard is active and waits as in [stalls-7](stalls-7.md). The permit is argued, not model-checked.
By reasoning, activating a shard only when no live founder waits would close that window, but one cut link between two founders would then keep a shard forming that can serve. It was not built.

Once the shard is active, no rule helps. A has recovered, B is dead, and C holds only the first entry. They see the same if C had committed a write with B alone, and then returned with its disk from before: one wrong disk, which promise 9 covers.

**Cost.** One message type. Without `node remove` the shard forms only after the repair timeout.

**Test.** `LostFounderTest`. It replaces `OperatorRecoveryTest`, which expected the wait to outlast `node remove`, and keeps its checks of `status` and of trusted disks.

**Expected to fail.** `FirstStartTest.shardSurvivesAFounderThatDiesBeforeItAnswersOnePeer`.
