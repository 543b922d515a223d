# audit-2: `can-restart` passed for a follower that then could not recover

- **Found by** a model that audited the fixes of this release.
- **How it showed.** With the link between two follower coordinators cut, `node can-restart FOLLOWER` exited 0. After its restart the follower was recovering for as long as the link was cut.
- **Cause.** The check required links among the remaining voters, but not between them and the node.
- **Fix.** A usable node also needs links in both directions to a quorum of the other voters. An unusable node is exempt: every voter suspects a dead node, whose restart must stay allowed.
- **Wrong guess.** `StatusTruthTest` expected the check to pass for such a follower. It now expects a refusal for both ends of the link.
- **The first second.** Suspicions come from heartbeats, so in 0.6.0 a check that followed a cut within the failure timeout still passed. Since 0.6.1 the round of probes for `can-restart` begins 1.2 s after the request.
  That covers a server's timeout of 700 ms, three round trips and a heartbeat, and a coordinator's adaptive timeout on a LAN. A cut after the request can still be missed, as after any check.
  Not built: a heartbeat field with the longest silence of any peer. It would end the wait after about 200 ms, but changes the peer protocol.
- **Cost.** A server that could have resumed by its shutdown token is refused too, until the link works. Each `can-restart` takes 1.2 s longer.
- **Tests.** `GroupConditionTest.usableVoterMayRestartOnlyWithLinksToAQuorumOfTheOthers`, `StatusTruthTest.leaderMayNotRestartWhileItsFollowersCannotReachEachOther`, `followerMayNotRestartJustAfterItsLinkToTheOtherIsCut`, `serverMayNotRestartJustAfterItsLinkToAnotherFollowerIsCut`.
