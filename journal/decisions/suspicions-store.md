# Suspicions about damage and the stores

A model that audited 0.5.0 listed these from reading. Each has a verdict here.

| Suspicion | Verdict | Evidence |
|---|---|---|
| `salvage` loses the rest of a `{tag}` behind a damaged block | **Fixed.** It searched only positions, and a tag has one. It now also searches the keys of the last lost position. Rows between two damaged blocks of one tag can still be skipped, and the position is reported as lost. | `SalvageTest.rowsOfATagBehindADamagedBlockAreSaved`; not run on real processes |
| A damaged server with hundreds of groups never holds all offers at once | **Shown, and fixed.** See [below](#offers-of-many-groups). | Simulated |
| A rebuild waits for its source's whole read; one shard without an intact peer blocks a server's rebuilds | Intended. Both keep what may be the last copy of a row, and the server's replicas are repaired elsewhere meanwhile. | Reading |
| A flip in the donor's memory before the digest, or in an export's index before its block checksum | **The index is fixed.** The rest is the known issue [memory-1](../bugs/memory-1.md). | `TableWriterTest` |
| A replica serves or copies a row that is wrong under a valid checksum | **Fixed** later: [memory-1](../bugs/memory-1.md). | `ScrubTest.rowThatIsWrongUnderAValidChecksumIsNeverServed` |
| A store is discarded on offers up to 15 s old | No protocol excludes it: both peers can as well be damaged just after the deletion. That is three wrong disks. The rules are now model-checked and simulated. | Reading; `replacement.pml`, `IntactCopiesTest` |
| A torn write damages bytes outside itself | **Fixed** for pages of 4 KiB: [torn-1](../bugs/torn-1.md). | `PowerFailureTest` |
| `dense-damage` misses its liveness limit | Not reproduced. Seeds 1, 2 and 3 passed on a busy machine, with 9 to 114 flips in exports alone. The cause of the failure in 0.4 is still unknown, and CI does not run the scenario. | Three runs on real processes |
| A snapshot that does not fit is fetched again and again | The known issue [space-2](../bugs/space-2.md). The receiver keeps its rows and retries one file each second. It starts over only if its source drops the stalled snapshot, after more writes than its budget or when the shard has shrunk. That costs bandwidth, and no row. | Simulated |
| A long reader whose changed rows do not fit twice pins all ranges | Not fixed. It delays the return of space until the reader ends. The alternatives are to fill the disk or to fail the backup; see [the design](snapshot-renewal.md#bounds). | `LongReaderTest.rowsThatDoNotFitOnTheDiskTwiceAreNotCopied` requires it. |
| The manual says both that a failed log write is repeated, and that it ends the node | The troubleshooting page was wrong, and is corrected. `WriteRetry` repeats every write error that has no exception class of its own. | Reading; `StoreReplacementTest.badBlockAheadOfTheLogDoesNotBlockIt` |
| `CheckpointsTest` timed out once | **No cause was found.** See [below](#checkpointstest). | About 3,400 runs |

## Offers of many groups

A running server with a damaged store needs an offer from every peer of every group, each at most 15 s old. Offers were snapshots like any other: a source admitted four for each flush, the receiver asked for eight
at a time, and the renewals of the first groups went before the first request of the last. With syncs of 1 ms, 100 groups took 2.8 s and 300 did not finish in 60 s. With syncs of 20 to 50 ms, 100 did not.

An offer that only proves a copy now needs no slot and no checkpoint on its source, and its renewal no slot on the receiver. So any number share one flush. The first request of a group still needs a slot, which bounds
the reads that verify rows. A longer lifetime was rejected, because it weakens the proof. The test is `IntactCopiesTest.serverWithManyGroupsHoldsAllOffersAtOnce`.

## CheckpointsTest

The report named no method and no stack. Four of its five methods were run in a loop on a machine with a load of 70 to 160: plainly, on one core, with RocksDB's threads at idle priority, with random pauses between
the test's steps, and with random delays of up to 300 ms in syncs, links, renames and reads. None failed or hung. The first guess, that the setup can miss a short-lived file in a middle level, did not hold with a
pause of 1.5 s before that wait. The test is unchanged.
