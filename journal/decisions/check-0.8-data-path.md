# A check of the fixes to storage and the request path

A model that wrote none of them read d5dd6df0, 2f2b2067, c43386a2, 7c288ccf, 2999d839 and a44cb0d6, and tried to break them on processes at 7c288ccf. The machine was overloaded throughout.

## Finds

| Id | Fix | What happened | In 0.7.0 |
|---|---|---|---|
| datapath-2 | known-1 | A comparison went on after its independent replica had been rebuilt from the leader. Two copies confirmed each other, `discarded/` was deleted, and 15 rows read as "not found" while `health` passed. 4 of 6 attempts. | Yes, by reading |
| datapath-1 | resp-9 | A connection with a leftover `WATCH` starts commands until the process exits, so SIGTERM left applied increments unanswered. 2 of 3 runs. | No |
| datapath-3 | resp-9 | Lettuce's rest of a transaction with 200 kB overwrote a later write, although its `EXEC` followed within 1 ms. The check stops reading at 128 KiB. 2 of 2 runs. | Yes, by reading |
| datapath-4 | resp-6 | After one result of 20 kB, 450 to 2,790 of 20,000 `getAndSet` calls on tiny rows failed as `OVERLOADED`. 5 of 5 bursts. | No |

The cost of known-2 is as recorded, but the crash of another server suffices for it: 682 contended writes of a stream of 1 MB/s failed over about 8 s, and none on 0.7.0. A pause of the router for 0.5 s made 848 fail. Both streams recovered by themselves. Each ran once.

## What held

- A cluster of 0.7.0 was upgraded node by node under writes, with a reshard while mixed, and an emptied server of 0.7.0 rebuilt from upgraded ones. It was then rolled back, resharded, backed up, upgraded again and scrubbed. Every acknowledged row was right at each stage.
- In that run the last page of the manifest was zeroed on all three killed servers, twice, with a truncated identity file on one. No row was lost.
- Clients of both releases ran 17,016 `getAndSet` and `getAndDelete` calls on the mixed cluster, half of them with values around the limit of 16 KiB. Each returned the preceding value.
- A server started with a zeroed or missing identity file, a random or truncated `manifest.tail`, and seven invalid files of unaudited commands.
- A recorded run of 120 s with imports, moves, kills, SIGTERM, a pause and one wrong disk passed its linearizability checker.
- The original scripts of assume-7, replicas-1, replicas-3, record-3, resp-2, resp-3 and resp-6 passed.

The original scripts of record-2 and known-2 were not run, so the lost writes that they fix were checked only by reading and by the recorded run.

## Changed tests

| Test | Verdict |
|---|---|
| `MembershipCommandsTest`, `ProcessEnvironmentTest`, `DataDirectoryTest` | As strict. They remove the copy or the checksum to reach the same state, with the same assertions. |
| `ReplacedStoresTest` | As strict. It deletes `manifest.tail`, which would repair its damage. |
| `ManifestMarkerTest` | As strict. The old assertions remain for a marker of 0.7.0, and the new marker must restore the rows. `TornManifestTest` has the new marker's error. |
| `SkippedTablesTest`, `TableEncoderTest`, `LogStoreContractTest`, `AuditOutboxTest` | Only new cases. |
| `ScrubTest.withoutAMajority…` | Stricter, and justified: its old expectation was known-1. |
| `confirmation.pml`, `Bounds`, `Race` | Larger bounds and one more race. `Decide` is restricted as the code is. |
| The fake disk and stores | Justified: real saved rows survive the replacement of the stores. |
| `BulkLoadTest.loadIsIntactOnlyIfEachRowMatchesItsOwnChecksum`, deleted | Justified. The method is gone, and a leader refuses every such operation. |
| `CloseDetectorTest.streamThatNeededAProofBeforeALagLosesNoWrite` | Weaker on availability, stricter on safety, and justified: the old assertion required the proof that lost writes. It remains as an expected failure. The name still describes that assertion. |
| `CloseDetectorTest.streamThatHasMissedAProofKeepsAProbeUntilItEnds` | The same assertions after a longer stream. It no longer covers the first 8 MiB after a stall, which follows from the same trade-off. |
| `ScriptedShard`, `ScriptedReplica`, `AbandonedWriteTest`, `LinkTimeoutTest`, `TestConnection`, the rest of `CloseDetectorTest` | Only new signatures. |
