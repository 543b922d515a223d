# ledger-4: `node add --zone Zone-A` created a zone beside `zone-a`

- **Found by** a model testing the operator's tools.
- **How it showed.** The cluster moved two of a shard's three replicas into that one real zone, and reported itself healthy.
- **Cause.** The fix of misc-3 checked the spellings only in `init`.
- **Fix.** The coordinator rejects a node whose host or zone differs from a member's only in case or a final dot. That covers `node replace`, `--dry-run` and HTTP. A cluster that already has both spellings accepts either.
- **Cost.** One more field in the log entry, so that the entries of earlier releases are applied as before.
- **Test.** `NodeRemovalTest.secondSpellingOfAHostOrZoneIsRejected`.
