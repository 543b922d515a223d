# consensus-10: a clean shutdown during a rebuild left no token

**Found by** a model testing consensus. After SIGTERM to all servers, the rebuilding one and one other did not resume.

**Cause.** No token was written while a snapshot was needed, although the token vouches only for the log and the votes.

**Fix.** Only a log that is being replaced, or has diverged, prevents the token. It has no known cost.

**Test.** `RestartBesideDeadVoterTest.replicaThatIsShutDownDuringItsRebuildResumes`.
