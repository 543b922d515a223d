# history-7: a founder that never started was never revoked

**Found by** a model checking histories. A shard [formed without a dead founder](operator-10.md). One crash of a survivor then halted it, while an older shard on the same servers resumed.

**Cause.** The survivors knew no incarnation of the founder, and took that 0 for a revocation.

**Fix.** They revoke it like any other. Its first start draws a higher incarnation, and needs both answers as before. No voter that can count is unknown to a leader: it was answered by a quorum, or promoted by an earlier leader,
and votes carry what their senders know.

**Cost.** None.

**Test.** `LostFounderTest.founderThatNeverStartedIsRevoked`, with the survivor's own disk and with an empty one.
