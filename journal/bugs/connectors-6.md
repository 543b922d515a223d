# connectors-6: An HTTP export ignored a null `prefix`, so the manual's undo reverted every tag

**Found by** a model testing the HTTP routes with what `jq` and Python produce for a missing value. The undo's import reverted 50 of 50 right rows of another merchant. A null `keys_file`, `since_backup` or `as_of` was ignored too, and by reading a null `keep_monthly` made a prune delete the monthly backups.

**Cause.** [The earlier fix](coordinator-10.md) kept a list of the fields that select something, and four later fields were not added to it.

**Fix.** The routes of backups refuse a null or empty value in every field but `timeout_ms`, so a new field is covered by default.

**Test.** `SelectorFieldsTest` tries every field of the request's message.
