# connectors-11: A removed server that booted again served users who were removed later

**Found by** a model testing users. A dead server was removed and booted again. 20 s after a later `user remove`, that user read and overwrote 20 of 20 rows through its RESP port, and the command had named no node.

**Cause.** A former member gets no topology, and asked its peers for the users only once after its start.

**Fix.** That of [known-21](known-21.md): a node that no leader confirms keeps asking the servers. The finder's script passes with it.

**What remains.** Such a server learns a removal a second or so after the command has returned, which does not name it, and it still routes the requests of valid users.

**Test.** `UserTableKeeperTest.nodeWithoutALeaderLearnsARemovalFromAServerLongAfterItsStart`.
