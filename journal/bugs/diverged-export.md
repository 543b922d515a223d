# A diverged follower could export the rows of a lost history

**Found by** a model reading the copy protocol. It was not shown on real processes.

**Cause.** An export request named only the leader's applied index. After a rollback of disks, indexes and copy ids repeat. The leader chooses a follower that it last saw usable, so it takes
one that returns with a diverged disk while the request is still repeated. That follower has passed the index, and exports its own rows.

**Fix.** The request also names the entry's leadership id, and the follower refuses unless its state is of that leadership. Equal ids imply one log. The leader then exports the file itself.

**Cost.** 9 bytes. A follower that has applied an entry of the next leader refuses the deposed one, which could not finish the copy anyway.

**Test.** `FollowerExportsTest.followerRefusesAnIndexOfAnotherHistory`.
