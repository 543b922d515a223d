# backup-7: `export --key` wrote no row, or another key's

**Found by** a model testing backups.

**How it showed.** Under a missing locale the CLI exported nothing for `payment:Åsa`, and the HTTP route exported `payment:?sa`.

**Cause.** That of [coordinator-3](coordinator-3.md). A node also encoded its child's arguments in its own locale, and made the child decode them as UTF-8.

**Fix.** As there. The node passes the key as Base64, lets the child inherit its locale, and refuses any other field that the locale cannot encode.

**Test.** `LocaleTest`, and the key `--clé` in `HttpBackupTest`.
