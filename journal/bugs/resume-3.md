# resume-3: during a rolling upgrade, `recover --lost-nodes` can wait until its node is upgraded

Open. The fix of [arrivals-1](arrivals-1.md) caused it.

**Found by** a model [checking that fix](../decisions/check-0.8-old-disks.md), beside real nodes of 0.7.0.

**How it shows.** The coordinators' leader runs 0.8.0, and the coordinator that gets the request runs 0.7.0. One shard is continued. Another has no survivor, but two running servers with empty replicas.
The command exits 75, and the continued shard serves nothing. Once that coordinator is upgraded, the same command ends the wait. It also ends if only the servers run 0.7.0.

**Cause.** The leader waits without a timeout, and only the request of 0.8.0 tells it which shards have no survivor.

**Not attempted.** A timeout at cluster version 8 would bring back the stale rows of arrivals-1 there, which is worse.
The leader cannot take the verdict from the messages of 0.7.0 either. Its survey is the same in a dry run, and its logged `groups_at_risk` mixes `total` with lesser verdicts, ends at 100 groups, and is not logged again by a repeated request.
The leader would need a survey of its own, which could give up a shard whose mount went missing after the operator's confirmation.

**Test.** `TrustedDonorTest.donorServesOnceAnEarlierReleaseHasGivenUpASilentShard` is expected to fail.
