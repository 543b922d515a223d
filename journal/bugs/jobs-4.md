# jobs-4 and jobs-7: a paused backup went on uploading, and then lost its cut

**Found by** a model testing jobs.

**How it showed.** After `job pause`, each running upload continued to the end of its shard. After 10 minutes (30 s on a nearly full disk) the replicas released the cut, and the resumed job discarded all uploads.

**Cause.** A pause drops the job's driver. That was the only sender of `RETAIN`, and an upload needs no poll to continue.

**Fix.** `CutRetainer` needs no driver. For a paused job its `RETAIN` also suspends the replica's upload, which the next poll continues from its last stored file.

**Test.** `JobProgressTest.pauseSuspendsTheUploadsAndKeepsTheCut`.

**Rejected.** A time limit for the paused cut. Any limit brings the bug back for a longer pause, and a running backup keeps its cut on a nearly full disk too.

**Cost.** A paused backup pins its rows until it is resumed or aborted. A server of 0.7.0 ignores the suspension.
