# A leader that the scrub had found wrong went on answering

**Found by** a model that read the core. It was reproduced in the simulator, and not on processes.

**How it showed.** A step of the scrub found that the leader lacked a row. A follower then stopped answering, and the leader said "not found" for that row for as long as the follower was absent.

**Cause.** A dispute whose wrong replica is known blocked no read, because the verdict normally follows at once. But the verdict needs every voter.

**Fix.** From cluster version 9 on, such a dispute names the wrong replicas, and they refuse reads and conditional writes in its range. A right leader serves it as before.

**Test.** `PendingVerdictTest`.

**The wrong leader.** At first it kept leading, so the range was unavailable for as long as a voter was down. Seed 61 showed that on an unreleased commit. It now hands over if a usable voter is not among the wrong ones
(`wrongLeaderHandsOverWhileAVoterIsDown`).

**Cost.** If it is the preferred leader, it takes the leadership back once a minute, and hands over again at once.
