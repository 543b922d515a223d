# custody-7: reading a backup of many layers exhausted the heap

- **Found by** a model testing the operator's tools.
- **How it showed.** A local `verify` of 32 layers of 1 MiB values failed with a heap of 512 MiB. The restore on a server with that heap passed for the tester, but ended the server in the first run after the fix of `verify`.
- **Cause.** Each thread holds blocks of every layer, and the thread counts were constants: 16 for a command, and 8 for a server's loads.
- **Fix.** `ReaderThreads` allows as many threads as fit into half of the heap, at 24 MiB each and 4 MiB for each layer. It limits a local `verify`, `backup merge` and `backup prune`, `restore` where it reads the rows itself, `export --keys-file`, and a server's builds of table files. Other exports have one thread.
- **Test.** `LocalJobsTest.verificationRunsAsManyThreadsAsFitIntoTheHeap`. The other callers have no test of their own.
- **Cost.** The estimate is that of the largest rows. So 32 layers get one thread with a heap of 512 MiB, and six with 2 GiB, also where more would fit. That [slows a restore from S3](../decisions/check-0.8-job-commands.md#the-servers-limit-slows-a-restore).
- **Limits.** One thread still needs a block of every layer: about 2 MiB each with the largest values. The servers' tasks of verify and merge jobs keep their own limits, which ignore the layers.
