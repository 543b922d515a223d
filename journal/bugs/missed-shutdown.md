# A cleanly stopped server left its groups without a proof

**Found by** a model recording clients under faults (its record-2 and record-4). After SIGTERM of one server, a later crash of a second halted their shards. A `kill -9` in its place did no harm.

**Cause.** A peer whose last heartbeat announced a shutdown was never presumed dead, on the assumption that a token proof stands in for the revocation. Two cases had neither:

- The server was still catching up, and so left no token in that group.
- The leader had been down during the shutdown. It asked for a plain revocation, which the follower refused for ever.

**Fix.** The exemption from revocation is now per group, and needs a token that was announced since the peer's last start. A follower that has one answers a plain request with it. For the leader that equals a late delivery of the announcement,
which the token's proof already tolerates. Agreeing to the plain revocation would have been simpler, but voids the token, and with it the restart of that server beside a dead one.

**The opposite case**, which a model attacking this fix found: one survivor misses the server's restart, and keeps its used token. After the server's death it blocked the revocation with a proof that nobody could activate.
The first fix had the survivors tell each other the token of the last start that they saw. That failed if the only such survivor restarted, if both missed the start, and, as a model checking histories found, if one missed two starts.
Only the coordinator learns of every use of a token. So a survivor now asks it once a second for as long as it keeps one, and the exchange between survivors is deleted. A wrong answer costs only availability, because any revocation is safe.

That also lets a survivor take the token from its stored proof after a restart. Before, two restarted survivors revoked a cleanly stopped server, which then could not replace one that died.

**Cost.** While a server is shut down, each of its peers sends one small message a second to each coordinator. The model has no presumptions of death, so it is unchanged.

**Tests.** `UsedTokenTest`, `RestartBesideDeadVoterTest.leaderThatMissedAShutdownLearnsItsTokenFromTheFollower`, `survivorThatMissedARestartLearnsThatTheTokenIsObsolete` and `voterThatShutsDownWithoutATokenIsRevoked`.
