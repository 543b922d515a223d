# audit-1: `node replace` accepted the address of a running node

- **Found by** a model that audited the fixes of this release.
- **How it showed.** `node replace OLD NEW` with the ports of the running OLD exited 0 and dropped OLD from the cluster file. Once stopped, OLD could not start again, although it had the only copy of its rows.
- **Cause.** The fix of tools-11 drops a leaving node whose address a new node takes, and assumed that this node is dead.
- **Fix.** Before anything is recorded, `node replace` and `node add` exit 2 if the change would drop a node that the coordinator leader lists as up. `--dry-run` makes the same checks of the new entry. A retry of a recorded command skips them.
- **What remains.** A node that is paused or cut off from the leader counts as dead.
- **Cost.** One query when an address is taken. A machine that lost power is listed as up for 2 s more.
- **Test.** `MembershipCommandsTest.addressOfANodeCanBeTakenOnlyWhileItIsDown`, which also replaces a dead server at its address.
