# probes-1: a backup failed if all servers were silent for 2 s at its start

- **Found by** a model that paused nodes during `RepeatedCommandsTest`.
- **How it showed.** `backup` exited 75 with "no server could open", whatever `--timeout` said. A scheduled job failed likewise, with "only 0 of 1 servers find a file".
- **Cause.** `ServerProbes` and `MarkerVote` ask each server once, so that a dead one costs only seconds. They took a round without any answer for a result.
- **Fix.** Such a round is repeated once a server is live, until the job's timeout (`StagedDriver.repeatSilentRound`). The timeout's record lasts through the rounds and through leader changes. One answer, also an error, still decides the round. No message or stored format changes.
- **Test.** `SilentServersTest`. Five of its six cases failed without the fix. The sixth checks that one silent server does not cost the timeout.
- **Rejected.** Letting `RepeatedCommandsTest` run a new job after this failure (0478c287, now undone). Also giving each probe the job's timeout, which one unreachable server would then cost every backup.
- **Cost.** A job that reaches no server fails after its timeout, not after 2 s. The wait for a live server has a timeout of its own, so the sum can be twice as long.
- **Limit.** A round asks the servers that are live at its start. The others get the usual warning, even if they return a moment later.
