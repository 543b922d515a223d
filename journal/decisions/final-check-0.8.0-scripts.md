# Final check of 0.8.0: the reproduction scripts

A model that did not write the code ran all 102 of the round's reproduction scripts on commit `d0b5a97c7`. In the first run **85 passed and 17 did not**. No failure showed a new loss or wrong answer.

The 32 cores were shared. The load average was 180 to 490 during 95 scripts, which ran nine at a time, and 70 to 510 during the seven that are sensitive to timing. Those ran last and in turn, beside a few repetitions.

| Script | First run | Cause | Later runs |
|---|---|---|---|
| aging-6 | Bug: no commit in 150 s | **Not found.** The backlog fell below 1 MiB in 30 s, and then stayed between 47 and 1,290 KiB. An earlier commit did the same, also under load. [The fix](../bugs/aging-6.md) is therefore not reliable at this interval. | Passed in 52 s, and in 42 s with a backup every 20 s. The control passed in 52 s. |
| known-3, known-29 | Bug | Known issues. | |
| stress-2 | Bug: shared keys had 0.12 of the throughput | Open since before this round. | |
| resp-6 | Bug: 31 of 600 `getAndDelete` calls deleted their row and returned no value | All 31 timed out as `UNKNOWN` under the load, as documented. No server logged a dropped reply, and every row refused as `OVERLOADED` existed. | Passed |
| backups-8 | Bug: no verification in 122 s | Probably the load. The interrupted verification took 59 s instead of 28, of which 20 were the outage, and the next waits nine times its running time. | Passed |
| jobs-12 | Setup: no split, even under one leader | Probably the load: 4,123 of 6,000 reads/s on average, and a split needs a rate that lasts for 15 s. | Passed |
| aging-4 | Setup: fewer than 520 backups in 450 s | The load. | Passed in 457 s, with `TIMEOUT_S=900` |
| known-13 | Setup: the backup still ran after 150 s | The script leaves 30 s before the command's own timeout of 120 s begins. In the second run, retries of the upload took longer. | Failed again. A copy that waits 400 s passed: `backup` exited 75. |
| aging-1, jobs-11 | Setup: a port in use; no healthy cluster | The checking model's own run on 0.7.0 still had these ports. | Passed |
| recovery-10 | Setup: no healthy cluster | The same ports. | Failed at its wait for `health`, which [rightly fails](../bugs/recovery-10.md) until the loss is accepted. |
| recovery-4 | Bug: 22 of 2,000 rows unavailable, none missing or wrong | [Wrong expectation](check-0.8-recovery-orders.md#the-script-of-recovery-4): the balancer moves other chunks to the lost servers, and the recovery names that range. | |
| assume-3 | Bug: the error code is not named | Without an `Expect` header, the mock closes the connection and sends no code. | |
| backups-1, stops-3 | Setup | They wait for a rewritten record and a local fallback, which the fixes removed. | |
| jobs-6 | Setup | Its prune now needs `--local`. | |

## Adapted copies

Each passed in its first run on this commit.

| Copy | Change | On 0.7.0 |
|---|---|---|
| recovery-10 | Does not wait for `health`. Also requires exit 3 for the damaged shard, and no missing or wrong read. | Shows the bug |
| recovery-4 | Closes the balancer's window. Requires the right value of every row. | Shows the bug |
| assume-3 | Refuses each PUT from its headers, with or without `Expect`. | Shows the bug |
| stops-3 | Aborts after the job has failed, also with `--repeat`. Requires every file, and an exit code other than 0. | Shows the bug |
| backups-1 | Applies the late PUT at `assembled`, and in a second run after the publication. | Not run |
| jobs-6 | Passes `--local`, also with `--manual`. | Not run |

## A cost that a passing script shows

In backups-13, `export --keys-file` read 746 and 748 MiB of a backup of 11 MiB, in two runs. It read 14 MiB before [fleet-3](../bugs/fleet-3.md), whose tasks each read a block of every layer again. The script's limit is 2 GiB, and the rows were right. With the later bound on the tasks it read 158 MiB.
