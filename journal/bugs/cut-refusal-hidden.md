# A backup of a disputed shard reported a missing leader

A cut retries a shard's replicas in turn, and its failure described the last reply. If the timeout fell on a follower's redirect, the backup said "has no leader that takes its cut", although the leader had refused
because its replicas differ. The exit code was right. Now the attempt remembers each shard's last such refusal.

Test: `WrongRowProcessTest.undecidedRowsAreRefusedUntilTheOperatorImportsThem`, which failed in this way on a busy machine.
