# stalls-1: a survivor's crash during a repair halted shards

**Found by** a model testing stalls. While a dead, revoked server was replaced, a survivor crashed and restarted, and 8 to 12 of 24 shards waited for the dead one.

**Cause.** Every membership entry ended the revocation's proof, and none was issued among four voters.

**Fix.** A membership names its origin: the earliest one since which no voter was removed. The proof holds for that origin, up to four voters, where it stands in for the revoked voter's answer.
In all those memberships the revoked voter's own recovery needs every peer, so any answer would show its return. Removing it before the promotion was rejected, because groups of two are outside the recovery rule.

**Model.** `revoked-voter-replaced` holds. So did single searches with hash compaction, with 2 restarts (66.3 million states), and with the revocation at any time (26.0 million).

**Wrong guess.** I added a race in which one answer suffices among four voters, and it held within those bounds: no stale candidate finds three votes without the revoked voter. The race was deleted, and the code still requires two answers.

**Cost.** One field in a membership. **Test.** `RestartBesideDeadVoterTest.survivorCrashesDuringTheReplacementOfARevokedVoter`.
