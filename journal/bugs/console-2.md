# console-2: `restore DIR` loaded a file that had been replaced

- **Found by** a model testing the operator's tools of 0.6.1. A link `latest` moved to the next backup during a restore.
- **How it showed.** The restore exited 3, after it had loaded the other file's rows. Resumed with the right backup, it exited 0 with 3,050 rows too many.
- **Cause.** A file was compared with its verification only after its last row.
- **Fix.** Its header is compared before the first row. Each block's checksum covers all earlier bytes, so that also settles a file that is overwritten in place.
- **Cost.** None.
- **Test.** `BackupSetTest.fileThatIsReplacedAfterItsVerificationYieldsNoRow`.
