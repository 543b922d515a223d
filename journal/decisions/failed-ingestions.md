# A file that fails between its read-back and its ingestion

## Problem

In 0.4.0 the store ingested in the background, after its caller had counted on the rows, so any error was fatal. [The independent check](independent-check-0.4.md) saw 8 exits in 153 flipped bits.

## Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| Verify the file again just before | Narrows the window, and covers no other error. |
| Pause applying until the ingestion ends | Every write of the shard would wait for it, and an ingestion may wait 2 s for a compaction. **Chosen for rebuilds,** which apply nothing. |
| Report the range as damaged | Costs a rebuild, and a crash between the entry's batch and the report leaves a silent hole. |
| Save a provisional gap with each entry | A replica reports before it flushes, so a power cut would bring back the gaps of a confirmed copy on all three. |
| **The store writes a given record in place of the rows** | Chosen for copies. The gap is atomic with its entry, travels in snapshots, and costs nothing on success. |

A rewind and a confirmation now wait for the copy's local ingestions, so both see every gap. With that, a failed ingestion is the model's `ApplyWithoutFile`, and the model needed no new step.
The last entry of a copy in data directory 3 is both a file and the confirmation; its file is ingested ahead of the entry.

## Evidence

The simulator's fault `INGESTION_DAMAGE` loses, tears or corrupts every second verified file. In the first run of `dense-damage` after the change no server exited, but the scenario still failed:
a file that was damaged in a later block went to level 0, and its server stayed lost. With [store replacement](store-replacement.md) it passed with seeds 1 and 2.

The unexplained `No such file` of the independent check has a likely relative: while concurrent readers each opened the file, a late one found it deleted. One reader now decides.
