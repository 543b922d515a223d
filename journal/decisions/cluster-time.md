# Cluster time under wrong clocks

Cluster time never goes back, because promise 1 compares such times. In version 0.3.0 one command under a clock that was 8 hours ahead therefore froze it for 8 hours.
On real processes under `libfaketime`, a hold that was 10 s old showed an age of 32 ms, and a later command was audited 8 hours ahead.

| Option, compared by reasoning | Verdict |
|---|---|
| A second, elapsed time for ages | Every reader of an age must change: holds, their expiry, kept copies, backups, jobs and the page. Audit times stay wrong. |
| Let the time go back | Breaks promise 1. |
| Refuse commands while clocks disagree | A stop must never depend on clocks. |
| **The median of the coordinators' clocks** | Chosen. Their heartbeats carry the wall time. It does not help when they share a machine or a time server. |
| **Accept a step only after 10 minutes** | Chosen for that case. It also keeps a brief step from expiring a backup's hold. A new leader has no history, and accepts at once. |
| **Run 10% slow while ahead** | Chosen for what remains. At full speed the error would last for ever, and at half speed alerts would come twice as late. 8 hours take 80 to vanish. |

While the time is ahead the leader logs it every 10 s. Under a hold nothing else is logged, so each failover would otherwise reset the hold's age.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/architecture.md) has the outline.

### Cluster time

Each action gets a **cluster time**, which is always above the previous action's. The audit log shows it, and ages of holds and backups are measured in it.
It is the leader's wall clock, unless clocks differ by more than 10 s:

| Situation | Cluster time |
|---|---|
| A minority of the coordinators has a wrong clock | Follows the majority |
| Most clocks are stepped | Follows after 10 minutes, or at the next change of leader |
| It is ahead of the clocks, because they were corrected later than that | Runs 10% slow until they catch up, so ages still grow |

Meanwhile `status` warns, `clock_offset_seconds` alerts, and each audit record also has the clocks' time, if most of them differ.
