# archive-7: `import` reported rows that it never wrote

- **Found by** a model testing the operator's data tools. It replaced the file by a rename during the check: exit 0 with 1,000,000 rows written, and the cluster had 10.
  An append during the writes gave exit 2, which promises no effect, after 998,646 writes.
- **Cause.** The path was opened once for the check and once for the writes, and the count came from the first pass.
- **Fix.** `RowFile` opens the file once and compares a checksum of the two passes. A replaced file is imported as it was opened. One that is modified in place gives exit 75.
- **Cost.** One CRC32C of the file in each pass.
- **Tests.** `ImportTest.replacedFileIsReadAsItWasOpened` and `changedFileIsNeitherASuccessNorAUsageError`.
