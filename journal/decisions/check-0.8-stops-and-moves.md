# Check of the fixes of stops, copies and users

A model that did not write these fixes read them and tested them on real processes for about 25 minutes, on an overloaded machine.

## Finds

| Find | Fix that caused it | What happens |
|---|---|---|
| fences-1 | 176bd427 (caller-1) | The leader's clock is 8 s ahead, and it hangs after a stop. A later `start --hold` takes the hold for younger than itself, leaves it and exits 0. 2 of 2 runs; 0.7.0 releases it. |
| fences-2 | 5c8ef1bf (aging-6) | After a hold of 15 s in the catch-up of a throttled reshard, small writes take the whole credit. 13 to 15 of about 30 writes of 200 KB failed in 36 s, in 3 of 3 runs, and none in 0.7.0. |

## What held

| Test | Result |
|---|---|
| 150 s of recorded load with kills, pauses, partitions and wrong disks, 53 terms and 37 changes of ownership | The checker passed, with one late answer of 3.3 s as a lead. |
| Two runs of 70 s: 207 stops of three kinds, many of which timed out, beside 47 step-downs, paused servers and reshards | No node exited or logged an error. Each of 150 stops with an OK was safe in the next status. The second run also had 5,300 outcome queries. |
| From 0.7.0: snapshot windows in a mixed cluster, both command lines, a rollback of the coordinator under a hold, `upgrade finalize` during a reshard, a server's restart in a window | 42,400 acknowledged `INCR`s and 3,000 rows were right, and no copy restarted. |
| `user rotate --grace 0` of the caller's own user, ten times, and once with a lost reply | A file always had the valid password. |
| Tokens in `AUTH` and `HELLO`, and descriptors as the output of `export`, `snapshot`, `backup` and `--password-file` | All were refused. |
| The original scripts of kernel-1, kernel-2 (`--drain`), kernel-3, recovery-2, recovery-9, jobs-10 and known-21 | All passed. |

The fixes of known-3, known-16, known-18, stops-1, jobs-12, operator-7, the connectors' bugs, the certificate's subject and a revoked user's queued writes were only read. The page was not opened.

## Changed tests

No test was deleted without a replacement. The commits' other changes of test files only add cases or reformat.

| Test | Change | Verdict |
|---|---|---|
| `QueryLoadTest` | Clears `age_us` before it compares holds | Justified and as strict: only `status` has that field. |
| `ObservedHoldsTest` | Passes a minimum age of 0 | As strict. |
| `AdminClientTest` | The stub's hold has an age | Justified, and the assertions are the same. |
| `TestConnection` | Takes an authenticator | No assertion changed. |
| `JobLivenessTest` | Two more faults, one with its own interval | The existing cases keep their interval and limits. |
| `ReplicationMonitor` | Compares only the entries of a shard that a test has marked divergent | Justified: such replicas differ by design. Only `WrongChangeTest` marks one, so all other runs are as strict. In that test the shard's two healthy replicas are not compared with each other either, which is wider than needed. |
| `WrongChangeTest.rightLeaderDoesNotCommitTheChangesOfAWrongPredecessor` | Gives the successor as many changes as the cursor counts | Stricter, because only the hash now tells the two apart. |
| `WrongChangeTest.confirmationArrivesBeforeTheRecipientsReceipt` | Replaced by `commitWaitsForTheConfirmationButPrepareDoesNot` | Justified: the old order fails in 43 of 120 seeds, by [the design's own measurement](change-confirmation.md). The new test is stricter on safety, but does not check the early request of 5fb31b2a, which only saves time. |
