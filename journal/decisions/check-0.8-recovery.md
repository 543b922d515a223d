# Check of the 0.8 fixes to lost ranges, histories and data limits

A model that did not write these fixes read them, and tested them on real processes, also beside release 0.7.0. The commits are f16af334, 971bcc05, e3aeb68f, 0cf5113d, b493736f, 658a2a24, e56a00c2, 9d8167c7 and 73818825.

## Finds

| Id | What happened | Age |
|---|---|---|
| lineage-1 | A recipient started on a disk from during a copy. Its incomplete range served 92 of 92 staged rows with old values, and the manual's `import` skipped them all. | By reading, also in 0.7.0 |
| lineage-2 | 100 clients listed 40 keys with values of 1 MB. 793 of 813 requests timed out, and `GET`s of another tag failed too. 0.7.0 answered 753 of 753. | New with 73818825 |
| lineage-3 | A repeated `recover --lost-nodes` still prints "loses nothing" on stderr, before the recorded risks. | The rest of known-17 |
| lineage-4 | All replicas started on disks from before an import. A restart of the coordinator applied the earlier acceptance again, and the rows were "not found". | The replay is new |

## What held

Each case ran once.

| Case | Result |
|---|---|
| 16 reads, scans and conditional writes in an incomplete range | All were refused, also a `GET` after a move and after `recover --coordinators`. |
| The manual's procedure, with a small import and with one of 24 MB | All rows came back. After the small one, the next incremental backup had them. |
| `export` and `backup --output` of 0.7.0 beside an incomplete range | Both exited 75. |
| An unowned range at cluster version 8 | `health`, `backup`, `export` and `salvage` all failed. |
| A coordinator on a disk from before a move | No shard began a correction, and all 300 rows were right, before and after its recovery. |
| 32 reshards and 15 restarts of a server and a coordinator, under load | No shard saw a false mismatch. All 16,254 writes were kept. All 411 `RANGE`s over 36 MB, forward and reverse, showed one instant. |
| Three coordinator recoveries in a mixed cluster, with one server down | That server rejoined. All nodes then rolled back to 0.7.0, some with ancestors in `identity.properties`. |
| Lost nodes of 0.7.0 that return, before and after `upgrade finalize` | They learned that they were lost. |
| One coordinator on its own disk beside a founded group | The other two discarded their logs, and `recover --trust-disks` went on from its history. |
| `recover --lost-nodes` by a named user, beside an empty server, or one that had missed that user | It exited 0. |
| `EXEC` with 4 MiB, in 4 and in 1,024 commands | It ran, and one more byte in each command was refused. |
| 20 pipelines of reads and increments that close at once | All 2,000 increments were applied. |
| Watches of 601 keys beside large and stalled writes | The counter equalled the 33 successful `EXEC`s. |

Only read: recovery-8, the former server of replica-1, kernel-7, and the limits of the Java client.

## Changed tests

No test was deleted.

| Test | Verdict |
|---|---|
| `LostNodesScript` | A read may now be refused as incomplete, which the fix requires. Such a key still counts as lost and as missing, so the assertions of no loss are as strict. |
| `LostNodesSeedsTest` | Stricter: no written key may be "not found". The added acceptance is needed for `health`. It overwrites all keys first, so it cannot show lineage-1. |
| `CoordinatorLossRun` | Stricter: a server that missed two recoveries keeps its disk. |
| `RefusalTest` | Justified. It refuses a frame at the new limit, as it did at the old one. |
| `UnknownFieldsTest` | As strict. It only passes the new argument. |
| `DirectiveSenderTest` | As strict. It has a new case, and its stub answers one more method. |
| `RecoverLostNodesTest` | An addition, but too weak: it reads only stdout, and misses lineage-3. |
| `OpenApiTest`, `SalvageTest`, `ScrubTest`, `DataDirectoryTest` | Additions only. |
| `FakeNetwork`, `FakePort` | Justified. They send the handshake's notice only across histories, while real nodes also send it within one. |
| `FakeKeyspace` | Its new fault is off by default. |
| `UninitializedGroupTest`, the model's `Race`, `Bounds`, `Goal` and `Specification` | Formatting and additions only. |
