# vault-2: a detour expired while it worked, and its copy never caught up

- **Found by** a model attacking [the detour between sole replicas](../decisions/suspicions-coordinator.md), on real processes.
- **How it showed.** With the link cut for good, 4 MB of hot rows and a throttle of 100 kB/s, a reshard's backlog returned to 3.9 MB every 65 s. No row was lost.
- **Cause.** `Detours` dropped a detour 60 s after its selection. The donor then used the dead link for about 5 s, during which it slowed no writes.
- **Fix.** Each forwarded reply renews the detour. The time of its selection is kept apart, so that a failed forwarder is replaced as early as before.
- **Cost.** A busy copy sends no probes, so it stays on its detour after the link has healed, and the forwarder carries its bytes until it ends.
  Periodic probes of the direct link would avoid that, but change the copy protocol.
- **Test.** `DetoursTest`. The runs below are one each, on a loaded machine. The first control had a timeout of 140 s, and seemed to fail too.

| Run | Result |
|---|---|
| No cut | Committed after 165 s |
| Cut, before the fix | Still running after 401 s |
| Cut, after the fix | Committed after 171 s |
