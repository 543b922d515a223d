# Moves after backups delay some writes by 200 ms

**Open.** It is a regression since 0.7.0 that costs only time, and has no test.

**Found by** a model timing 0.7.0 and 32611e98 alternately with `scripts/measure-jobs`. Write p99 during moves rose from 46 and 51 ms to 156, 163 and 172. The slowest write took 222 to 225 ms instead of 82.

**What is known.** These are single runs on one machine:

| Build | `--jobs` | Slowest write, ms |
|---|---|---|
| d312d1da | `move`, with 500 and 2,000 MiB | 75; 63 |
| d312d1da | `backup move`, with 2,000 and 600 MiB | 210; 239 |
| da505b46, before the speed work | `backup move`, with 600 MiB | 224 |

So it needs the preceding backups, or the changes of rows between them, and one of the fixes between 8c285cba and da505b46 causes it. The slow writes fall in the half second in which the moves commit. The constant 200 ms suggests a timer.

**Wrong guess.** The routers' new refresh interval of 200 ms, which da505b46 does not have.

**Next.** Bisect with `scripts/measure-jobs --rows-mib 600 --jobs backup move`, which takes 90 s. Timers of that length are `StateFlusher.BATCH_INTERVAL_MS`, `CopyReceiver.MAX_EARLY_WAIT_MS` and `StagingReporter.REPEAT_INTERVAL_MS`.
