# tools-4: a paused import wrote rows twice

- **Found by** a model testing the operator's tools, which paused the process of `import` on 0.5.0. Its script was not kept, so the cause below is from reading, and the fix was shown by a unit test only.
- **Cause.** `import` shared `RetryingSender` with `restore`, and so repeated a write whose outcome was `UNKNOWN` as a new write. That is harmless behind a restore's fence.
  In a live cluster the second application undoes what another client wrote or deleted after the first.
- **Fix.** `import` repeats only writes that certainly did not apply, and otherwise exits 75.
- **Cost.** An import ends when a write stays unanswered for the whole `--timeout`; before, it went on for 2 minutes.
- **Test.** `ImportTest.writeThatMayHaveAppliedIsNotRepeated`.
