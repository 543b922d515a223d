# Recovered coordinators granted a used shutdown token

A server that follows `recover --coordinators` treats its stored token as used, because the record of tokens is lost. But it did so only in memory. The new history is durable at once, and the log erases the token a moment later.
After a crash in between, the next start asked the new coordinators, which granted the token. With an old disk and a lagging peer, the shard then elected a leader that lacked committed entries.

It was suspected from the code. The first test restarted the servers after 10 s, and passed without a fix. `TokenAfterRecoveryTest` now crashes them at the instant at which they follow, and failed.

| Option | Verdict |
|---|---|
| Erase the tokens of all groups durably before the history | It makes the adoption asynchronous, and leaves a peer's token that this server would cancel. |
| A history id beside each token | A new field in the hard state, the revocation and the redemption |
| **23 bits of the history id in the token** | Chosen. In a recovered history, a token with other bits is void. 40 random bits remain. |

Tokens of 0.6.2 have no such bits, so the rule applies only after a recovery.

## Queries before the recovery

Rolled-back coordinators also showed the job of a lost abort as `running`, and a lost command as `not_found`. Once they have detected the rollback, those queries are retryable, and `status` has `rolled_back`.
