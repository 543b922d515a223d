# A slow copy never advanced while leaders changed

**Found by** a model that tested jobs: under `--server-rate 400kB/s`, with a server killed every 10 s, a reshard copied nothing in 150 s. The simulator showed the same over a slow link, with a handover every 3 s.

**Cause.** The cursor advances only by whole table files, of up to 16 MiB, and a change of either leader discards the files in transfer. At that rate no file fitted into a term. The recipient also kept waiting for the files of a former leader.

**Fix.** Under a server rate, the files in progress take a second together. After an interruption their size starts again at 64 KiB, and doubles (`TableSizeLimit`). A request of a new leader replaces those of the former one.
A row cannot be divided, so after an interruption a file that is too large for the rate is sent as a burst, which later transfers pay for.

Rejected: resuming a file across leaders. A new donor leader exports other bytes, and a new recipient leader has no record of the fetch.

**Result.** That reshard, of 15 MiB, commits after 138 s.

**Cost.** After each change of a donor's leader, eight small files precede those of full size. A burst exceeds `--server-rate` by one row for each interrupted copy. A row that the link itself cannot carry within a term still never arrives.

**Tests.** `JobLivenessTest.slowScanAdvancesBetweenFaults` and `rowThatTakesLongerThanATermIsCopied`.
