# audit-2: `can-restart` passed for a follower that then could not recover

- **Found by** a model that audited the fixes of this release.
- **How it showed.** With the link between two follower coordinators cut, `node can-restart FOLLOWER` exited 0. After its restart the follower was recovering for as long as the link was cut.
- **Cause.** The check required links among the remaining voters, but not between them and the node.
- **Fix.** A usable node also needs links in both directions to a quorum of the other voters. An unusable node is exempt: every voter suspects a dead node, whose restart must stay allowed.
- **Wrong guess.** `StatusTruthTest` expected the check to pass for such a follower. It now expects a refusal for both ends of the link.
- **What remains.** Suspicions come from heartbeats, so a cut is not seen for about its first second. The documentation now says so. A probe of each link would need new Raft messages.
- **Cost.** A server that could have resumed by its shutdown token is refused too, until the link works.
- **Tests.** `GroupConditionTest.usableVoterMayRestartOnlyWithLinksToAQuorumOfTheOthers`, `StatusTruthTest.leaderMayNotRestartWhileItsFollowersCannotReachEachOther`.
- **Expected to fail.** `StatusTruthTest.followerMayNotRestartJustAfterItsLinkToTheOtherIsCut`.
