# stalls-2: a server that was stopped cleanly was worse than one that crashed

**Found by** a model testing stalls. 150 s after one server's SIGTERM another crashed and restarted, and their shard waited.

**Cause.** A voter with a shutdown token was never revoked, so the survivors had no proof.

**Rejected.** Revoking it after 2 minutes would halt the opposite case, in which a survivor dies during a long maintenance and the stopped server replaces it.

**Fix.** The token decides between the two. The stopping replica tells its peers the token and its incarnation, and the leader issues a proof that names both. A survivor may use it once the coordinator has
redeemed the token for a cancellation. The coordinator redeems a token once, so either the stopped server resumes or the proof is used, never both.

**A hole found by reading.** B leaves a token, starts from an empty disk, and recovers from A by such a proof. C returns, knows nothing of that start, and vouches for B's old disk. So a token now counts only peers that have recovered or have a grant.
The model has one token, and cannot show this.

**Cost.** The recovery needs a coordinator leader. A cancellation ends the token for all groups of that server. A restart by tokens can take one more retry, up to 0.8 s.

**Tests.** The last three of `RestartBesideDeadVoterTest`, the bounds `cancelled-token` and the race `token-is-not-cancelled`.
