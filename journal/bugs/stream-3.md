# stream-3: after an upgrade, the first change of the topology breaks `backup`

**Found by** a model testing the second fix of [upgrade-1](upgrade-1.md). `backup`, `salvage` and `restore` exited 75 for good after a `shard add`.

**Cause.** That fix added the protocol's only `fixed32` to the topology, which crosses HTTP as JSON, and the binder has no form for that type. The field is set only from the first new version on, so the upgrade tests passed.

**Fix.** It is a `fixed64`.

**Test.** `JsonFormTest.everyFieldOfTheCommonRepliesHasAJsonForm` fills every field of four messages, so it covers the next such field too.
