# Failure detection: fixed or adaptive

**Problem.** A silent leader must be replaced within the 500 ms budget of a stop, yet a busy machine or a slow, lossy link
must cause no election. Per-group heartbeats would also cost 75 streams a process, so liveness is per pair of processes.

## Options

- **Fixed:** suspect a peer after 350 ms of silence, with heartbeats every 50 ms.
- **Adaptive:** the larger of 350 ms plus three round trips, and 1.5 times the longest gap of the last 30 to 60 s. A gap
  above 700 ms plus three round trips counts as a real failure and is ignored, so that one outage does not slow the next
  failover.

Both use pre-vote, and a clock that excludes the process's own pauses.

## Measurement

`FailureDetectionScenario.main`: three coordinators in simulation, 20 proposals a second. False elections are summed over
30 runs of 10 minutes. Failover is the median / p99 in ms of 500 runs, until the next leader has committed. A busy process
pauses about every 2 s for `max * u^4` with `u` uniform, and one pause in ten also stalls its disk for 300 ms. On the lossy
network each lost packet holds up its lane for a TCP retransmission timeout of 400 ms, doubled on a repeated loss.

| Conditions | Detector | False elections | Step-down | Kill | Silence |
|---|---|---|---|---|---|
| Quiet | fixed | 0 | 3 / 4 | 3 / 25 | 350 / 371 |
| Quiet | adaptive | 0 | 3 / 4 | 3 / 25 | 350 / 371 |
| Pauses up to 250 ms | fixed | 0 | 3 / 31 | 3 / 189 | 369 / 576 |
| Pauses up to 250 ms | adaptive | 0 | 3 / 31 | 3 / 189 | 380 / 606 |
| Pauses up to 600 ms | fixed | 886 | 3 / 29 | 3 / 436 | 371 / 862 |
| Pauses up to 600 ms | adaptive | 45 | 3 / 136 | 3 / 440 | 700 / 1,388 |
| 200 ms round trip, 1% loss | fixed | 1 | 713 / 1,575 | 964 / 2,418 | 1,240 / 2,353 |
| 200 ms round trip, 1% loss | adaptive | 0 | 710 / 1,388 | 886 / 2,202 | 2,009 / 3,508 |

## Decision

Adaptive is the default. It costs nothing on a quiet machine and 30 ms at p99 on a busy one, and it avoids 19 of 20 false
elections on an overloaded one. Its price is a silent failover that is up to twice as slow where the timeout has grown.
Fixed stays available in `RaftOptions`.

**Wrong guess.** I expected the fixed timeout to fail on the lossy network, where one retransmission exceeds it, and wrote
a test that said so. It had one false election in five hours. My reading: a follower that suspects the leader alone loses
its pre-vote, and two links rarely stall together. A pause of the leader is different, because all followers see it.

**Miss.** With pauses of up to 250 ms on the survivors, p99 is above the budgets for a kill (100 ms) and for silence
(500 ms) under both detectors. Three voters with one dead need both survivors, so any pause of either is in the tail.

Servers use three times the coordinators' interval and timeout. That factor is reasoning, not measurement: they run the
data path and its garbage collection, and 400 of them would otherwise send tens of thousands of heartbeats a second.

## The timeout that raised itself

The first version learned any gap up to twice the *current* timeout. The simulation injected one failure a run and missed
the consequence. On real processes one 500 ms pause made a 1.5 s `SIGSTOP` look normal, and 19 of those in a row caused no
election, with a median stop of 1,558 ms. The bound is now independent of earlier gaps. The table above is from after that
change.

## Who succeeds a killed leader

With a `kill -9` every 3 s on real processes, stops near the kill took 885 ms at the median and 2,335 ms at most. The pre-vote
order was the order of the voters, so leadership alternated between the first two for all 26 kills. Each had restarted 1.5 s
earlier, and the time from kill to leading grew from 0.15 s to 1.5 s. The inferred cause: neither lived for the 15 s until its
first checkpoint, so each replay was longer than the last. The simulation could not show this, because applying takes no time there.

Heartbeats now carry the uptime. A process that is younger than 30 s, and 1 s younger than another, campaigns after it and is
a transfer's last choice. The checkpoint interval starts at 1.5 s and doubles.

## Servers learn no gaps

A router gives up after 1.8 s. In version 0.3.0 a server's timeout was 1,050 ms and grew to 3,150 after a stall. The client's own timeout grew too: it doubles
with each attempt, and a stall inflates its latency estimate. So lowering only the servers' timeout could not be enough.

| Longest write while the leader hangs (`SilentServerTest`) | 0.3.0 | Now |
|---|---|---|
| No earlier stall; 100 writes a second, or a single one | 1,427; 1,471 ms | 662; 842 ms |
| After a stall of 550 ms | 2,037; 2,687 ms | 753; 754 ms |
| After a stall of 1,400 ms | not run | 766; 853 ms |

Servers now use twice the coordinators' times, 100 and 700 ms, and learn no gaps. A client that has not heard a leader for 200 ms asks the other replicas
to tell it when they lead, and then moves its operations. The first version polled them with an `EXISTS` every 50 ms, which sent 16 to 72 probes for each write on a slow link. Capping the attempts' timeouts instead would resend whole values to an overloaded server.
The two changes were not measured apart, and the table is from the polling version. On real processes of a busy machine, the same sequence gave 8 `UNKNOWN` before, and now no error and at most 0.75 s.

The costs are half as many heartbeats again, and an election after every pause above 700 ms. That election takes milliseconds, so it is cheaper than waiting.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/consensus.md) has the outline.

### Failure detection and elections

Groups have no heartbeats of their own. Two processes that share any group exchange one stream of heartbeats, and all their groups use the result.

| | Coordinators | Servers |
|---|---|---|
| Heartbeat interval | 50 ms | 100 ms |
| Failure timeout, at least | 350 ms | 700 ms |

Three round trips are added to the timeout. Coordinators also raise it to 1.5 times the longest recent gap between the peer's messages, ignoring
gaps above twice the base timeout plus three round trips. Servers do not, so that a silent server delays writes by less than 1 s. For the same reason, a client
that has not heard a leader for 200 ms asks the other replicas to tell it when they lead. All timeouts use a clock that stands still while the process
itself is paused, so a process that resumes does not suspect its peers.

An election begins with a **pre-vote**, which changes no term. A replica that follows a live leader refuses pre-votes, so one bad link cannot depose a leader.
When the leader's connection closes, the followers start their pre-votes at once, 20 ms plus two round trips apart. When the leader is only silent, they do so after the
failure timeout. A follower that restarted in the last 30 s goes last. A follower that notices the loss later than its peer answers the pre-vote again that it has just refused.

Once a second, the follower of an idle group sends its term and commit index to its leader. That repairs a lost resignation or commit notice.

### Why leadership moves

To **hand over**, a leader refuses new proposals, applies those in flight, and tells the most advanced voter to campaign. It resumes if that takes longer than
500 ms plus four round trips. To **resign**, it tells its followers, which elect a successor.

| Cause | The leader |
|---|---|
| An operator runs `step-down` | Hands over. |
| The preferred leader has been alive for 3 s and is caught up | Hands over to it, but not within 30 s of that replica's restart. |
| It suspects a majority for one more failure timeout | Resigns. |
| Its sync takes 2 s while a follower's does not, or its read of a row takes 2 s | Hands over, and declines leadership until its disk answers. Its waiting reads go to the new leader. |
| A read of its log takes 4 s | Resigns. |
| For 4 of 7 seconds, all its links, or its syncs, take at least 30 ms and three times as long as its peers' | Hands over, typically 5 to 10 s after the delay or loss begins. `status` names the node under `Slow:`, and it may lead again 30 s after it has recovered, or up to 8 minutes after repeated relapses. A server in a distant region counts as slow too. |
| Its disk is nearly full | Hands over to a voter with free space, if there is one. It still campaigns, and hands over again if it wins. |
| It has no state, has not applied an entry for 1 s, or begins with a large backlog | Hands over to a voter that has applied more. |
| As a donor, it has had no answer for over 4 s from a recipient's leader that its own followers still hear | Hands over, so that the copy uses another link. Its successor ignores the preferred leader for 60 s. |

A leader withholds entries from a follower that is [out of space](../../docs/operating/disk-space.md), unless its quorum needs that follower.
