# seed-61001284: after a cold start, a server with the marker of an earlier snapshot window keeps its shards down

**Open.**

**Found by** the simulator, in one of 4,884 new seeds of release 0.7.0. A model diagnosed it. It was not tried on processes.

**How it shows.** A server has the marker of a snapshot window, because it was down at the window's end, or came back on an old disk as in the seed. A later window opens and ends. Then all nodes restart. That server stays parked, its peers wait for it, and no row is readable. `recover --resume-history` succeeds, and changes nothing.

**Cause.** The waits form a cycle. `MarkerVerdicts.sendVerdict` answers only if the coordinator is verified, or if the marker is of the resumed window. After a cold start the coordinators are verified only by shards that have a leader, and those need the parked server's answer.
`VolumeActions.resumeHistory` resumes only the latest window. Without the later window the cluster is down too, but that command ends the outage.

**Proposed fix,** not tried. Let a resume cover every window up to the latest one.

**Test.** `RestartOutageTest.resumeAfterAColdStartReleasesAServerWithTheMarkerOfAnEarlierWindow`, expected to fail. The seed itself passes on later builds, whose runs differ.

**Way out.** `recover --trust-disks`. The test checks that.

**Wrong guess.** That the parked server did not reach a leader that was added later. The other coordinators forward its reports.
