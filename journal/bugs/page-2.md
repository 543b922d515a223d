# page-2: the page's release command released another hold, or none

**Found by** a model testing the web page. The command for an id with a no-break space released the hold whose id had a space. That for `--all` exited 2.

**Cause.** The browser copies a no-break space as a space. Picocli refuses the name of an option as a value, even after `=`.

**Fix.** The page writes an id that is not printable ASCII as `$'\x..'`, and `--stop-id=` accepts any text. Picocli's own switch was rejected, because `--id --json` would then pass.

**Cost.** Such commands are harder to read, and need a shell with that quoting.

**Test.** `WebPageOperationsTest.releaseCommandEscapesANoBreakSpace` and `OperatorCommandsTest.stopWhoseIdIsTheNameOfAnOptionIsReleased`.
