# backup-3: a concurrent first backup replaced the repository's header

**Found by** a model testing backups, on real processes.

**How it showed.** A delayed `PUT` of the header arrived after another backup had been verified. That backup's key was derived from the replaced id, so it was
lost.

**Cause.** The header was checked and then written unconditionally.

**Fix.** It is created with `If-None-Match: *` or `link(2)`, and every creator adopts the header that it reads back.

**Tests.** `CatalogTest.slowerCreatorAdoptsTheHeaderOfTheFasterOne`, and `S3StoreTest`.

**Cost.** A new repository needs hard links, or an S3 server that honours `If-None-Match`.
