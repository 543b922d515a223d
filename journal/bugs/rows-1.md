# rows-1: A replica serves a missing or outdated row until it is compared

Open. **Found by** models that tested the [scrub](../decisions/scrub.md), whose design leaves it.

**How it shows.** The leader lacks a row, or has an older value, and all its checksums are valid. `GET` answers from that replica alone, and so does `snapshot`, until a scrub, a move or a backup compares the range. The scrub runs once a week.

**Cause.** A checksum covers a row or a block that exists. A read confirms the leadership with a quorum, but not the row.

**Not fixed.** No fix was attempted. A second replica would have to repeat every read at the same log entry, as it does for [copies](../../docs/internals/copies.md#a-second-replica-confirms-the-scan). That doubles the reads of the stores, and is a new protocol.

**Test.** `UncomparedRowsTest.rowThatTheLeaderLacksIsNotReadAsMissing`, as an expected failure.
