# reports-6: systemd never restarted a node that started before its clock was set

**Found by** a model, on real processes.

**How it showed.** The certificate was not yet valid, so the node exited with 2, which the unit listed in `RestartPreventExitStatus`.

**Cause.** The unit assumed that no invalid configuration heals. But a clock that is behind or ahead, a late mount of the credentials or of the cluster file,
and a failed host lookup all give exit 2.

**Fix.** The unit restarts after every failure, and has no start limit. The certificate's error names the machine's time.

**Tests.** `SystemdUnitTest.unitRetriesEveryFailureWithoutALimit` reads the unit. systemd itself was not run.

**Rejected.** Exit 1 for each such cause, because a node cannot tell a missing file from a late one. `After=time-sync.target`, because it covers only the clock.

**Cost.** A node with a wrong file repeats its error every few seconds, and its unit never reaches the state `failed`. An installed unit must be replaced by
hand.
