# seed-116002592: a shard that had refused a directive ignored all later coordinator leaders

**Found by** the simulator, in one of 15,000 new seeds before release 0.8.0. A model diagnosed it. It was not tried on processes. 0.7.0 has the same comparison.

**How it showed.** A shard with one replica restarts, and so checks its ownership. A delayed directive of term 3 arrives without the correction, and is refused when it is applied. The coordinators have had more elections by the time that they send the correction.
The shard never logged it, and served nothing. It was one of two witness shards, so aborts stayed retryable too.

**Cause.** A shard's leader proposes a directive only if it is above both the fence and the last proposal, which keeps resends out of the log. A directive of another term is above one only if it lists that one's decision.
The coordinators list their recent decisions, and that of the shard's report. A report names the fence, never a refused proposal. So no directive listed the decision of term 3, and only an election of the shard would have reset the last proposal.

**The same mistake elsewhere.** The refused directive also excluded coordinators that had lost its term, although the fence admitted them. The fix covers that.

**Fix.** Once no directive is unapplied, the last proposal excludes only directives of its own leadership. The fence is compared as before, at the proposal and when the entry is applied.
A new leader of the shard has always behaved like this, and the models have only the fence. So neither they nor the cluster version change.

**Rejected.** To forget a refused proposal. Each resend would become a log entry for as long as the correction is deferred, which has no bound.

**Test.** `RefusedDirectiveTest`. Both cases of `correctionNeedNotListTheDecisionOfARefusedDirective` fail without the fix. The seed passes on its commit, b5ba06d0f, with the fix alone.

**Cost.** A delayed directive of an earlier leadership can take one more log entry while the shard has a doubt.

**Wrong guess.** That the `CorrectionGate` of [arrivals-1](arrivals-1.md) withheld the correction. It does not defer a check, and the message trace showed the correction in the directives.
