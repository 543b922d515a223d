# recovery-11: `recover --lost-nodes` omitted shards that the surviving coordinator had missed

**Found by** a model testing the operator's tools.

**How it showed.** One coordinator was down during `shard add`, and the other two zones were then lost. The command gave no verdict for the new shards, and `recover --coordinators` waited for their leaders. All 2,000 rows stayed unavailable.

**Cause and fix.** Those of [recovery-1](recovery-1.md). With that fix the same steps on real processes return all 2,000 rows.

**Test.** `RecoveryOutageTest.recoveryIncludesAShardThatTheSurvivingCoordinatorHasMissed`. It was written after the fix, and not run without it.
