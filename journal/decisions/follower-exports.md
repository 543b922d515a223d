# A donor's followers export too

**Problem.** 400 one-core servers moved 600 MiB/s, against a target of 1,500. The first diagnosis was that all cores were saturated.

**Method.** 24 one-core servers with the same proportions (6 donors, 15 slots, 3,600 writes/s, chunks of 32 MiB) moved 36 MiB/s, which is 600 for 400. Only a third of the
cores' time went to the servers. A trace of each file showed where a move of 17 s waited:

| Stage | Mean, s | With followers' exports |
|---|---|---|
| Until the first file is exported | 4.3 | 1.4 |
| Until the last file is verified everywhere | 12.2 | 6.5 |
| Confirmation, catching up and freezing | 0.3 | 0.3 |

Users' writes alone take 55% of such a core, with the network's tunnel. A donor's leader has the most of them, and it alone exported. Its transfer thread waited 100 ms and more
for the core, so three of the six donors supplied 4 MiB/s each.

| Option | MiB/s | Write p99 over 2 s, ms (stopped) |
|---|---|---|
| The leader exports | 36 | About 50 (25) |
| The transfer thread at nice 0, and exports at 5 | 42 | About 80, with spikes to 580 (31) |
| Any usable replica exports, and slots go to the shortest queues first | 72 until the last tenth; 57 in all | About 53 (37) |

The two changes of the last row were not measured apart. The second is the balancer's queue limit, which grew by a factor of 4. Within one limit the lightest recipient goes first.
That is the slowest, so it collected eight chunks while others had none. The factor is now 1.5.

**Why it is safe.** A batch may hold values that are newer than its cursor says, because the catch-up repeats them. The follower first applies what the leader had applied, and the leader
puts its own change count into the cursor. A replica with a gap never applies the confirmation, so it never reaches that index.

**A stall that the simulator found** (seed 6): a follower with a hung disk answered "in progress" for ever. An export now has 10 s.

**The choice of a replica** follows how long its recent files were held, which includes its link. The time to build a file alone would not show a slow link.

**Not tried:** batching users' writes for longer on a starved core, which would free the most time.

## On 400 servers

The model's 72 MiB/s predicted 1,200, and 400 servers moved 1,242. All ten histories passed, with 80 million operations. The last 4% took a third of the time: two recipients
were on machines whose users' writes, tunnel and steal time left almost nothing of the core. Raising the default of 250 slots, or opening the slowest recipients' moves first, was not tried.
