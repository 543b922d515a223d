# sequel-2: A replayed `node add --hosts-file` listed a removed server as a member again

- **Found by** a model testing the fix of [field-10](field-10.md).
- **How it showed.** The replay wrote the removed server into the cluster file without its `leaving` mark. An addition with a new `--id` then added nothing.
- **Cause.** Only `node add NAME` checked whether a replayed node is still a member.
- **Fix.** A replay lists only the servers that are members, and names the others. If none is left, it does not write the file.
- **Tests.** `MembershipCommandsTest.replayWithAHostsFileListsNoServerThatHasLeft`.
- **Cost.** One query for each replay.
