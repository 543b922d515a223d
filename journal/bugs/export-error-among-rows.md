# `export --output - --json` wrote its error among the rows

- **Found by** a model that ran the command with bad arguments and a failing output.
- **How it showed.** A failure printed `{"outcome": ...}` to standard output, where a reader of JSON Lines took it for a row. A full disk was reported as `java.io.UncheckedIOException`, and an invalid `--key-base64` without the option's name.
- **Cause.** Only the summary was sent to standard error. Errors are printed by the reporter that all commands share.
- **Fix.** The command keeps standard output for its rows, and points its own output stream to standard error. That also removed the summary's special case.
- **What remains.** An unknown option fails before the command runs, so under `--json` that error is on standard output, with no row.
- **Test.** `RepositoryLocationTest.exportWritesOnlyRowsToStandardOutput`.
