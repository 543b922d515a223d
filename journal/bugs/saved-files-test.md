# `DamagedFileTest` waited for exactly three saved files

**Found by** a full run of the tests, once in six. `importRestoresTheRowThatOnlyAnOutvotedReplicaHad` timed out waiting until "every replica has saved its rows".

**Cause.** The servers' logs show that the scrub repeated its saving step 2 s after the first, just after a server's restart. Each replica then had two files, and the outvoted one was rebuilt as it should be. The test required a total of three. Why the step was repeated was not traced; a change of the leader or a timeout does that by design.

**Fix.** The test waits until three servers each name a saved file, which is what its condition says. It no longer notices a second file, which nothing promises.
