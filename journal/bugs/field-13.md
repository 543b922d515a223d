# field-13: `export --output /dev/stdout >> FILE` replaced FILE

**Found by** a model using exports as a feed. The command exited 0, and the file's earlier rows were gone.

**Cause.** The export followed the link through `/proc/self/fd/1` to the redirection's target, and renamed a new file over it. `snapshot --output` passed the same check, and by reading would have replaced the link `/dev/stdout` itself.

**Fix.** `DurableFiles.resolveReplaceableFile` refuses any path whose links pass through a descriptor, with exit code 2, as the commands already did for a pipe. `export`, `snapshot` and `--password-file` share it. A list of the three usual names would have missed `/dev/fd/3` and a link to one of them. `--output -` appends.

**Test.** `DurableFilesTest.fileBehindADescriptorIsNotReplaceable`.
