# The final check of 0.6.2

The last product commit is ee02749a. It differs from 0ff75cdd only in `HistoryCheck` and `ShardfenceClient`, which the simulator does not run.
All checks shared one machine of 32 cores, whose load was mostly between 70 and 170.

## Cost

[Benchmarks](../docs/benchmarks.md#one-build-against-another) has the runs of 0ff75cdd. These are the medians of three alternating runs of `archive` against 0.5.0, each pair on an otherwise idle machine.

| Commit | Peak writes | Moves without load | Moves under load | Write p50 when stopped | Time to safe |
|---|---|---|---|---|---|
| a94b2aa9 (0.6.1) | -14% | -34% | -36% | +1.9 ms | +6 ms |
| 4b23030c, before the fix of [socket-3](bug-socket-3.md) | -22% | -34% | -37% | +2.2 ms | +9 ms |
| 0ff75cdd | -9% | -26% | -27% | +2.0 ms | +6 ms |

The last row is not a gain. The runs of 0.5.0 itself ranged from 152,000 to 257,000 peak writes a second, so the cost of socket-3 is below the noise.
