# archive-10: after a cut S3 response, prune deleted the last intact backup

**Found by** a model testing the operator's data tools.

**Cause.** A cut Transfer-Encoding header passed for an empty file, and prune took one failed read as proof of damage.

**Fix.** Only `chunked` replaces a length. A backup with an unreadable manifest counts as intact.

**Test.** `S3StoreTest`, `CatalogTest`.

**Cost.** Pruning such a backup reads every layer of a kept one.
