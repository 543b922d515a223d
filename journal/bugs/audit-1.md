# audit-1: `node replace` accepted the address of a running node

- **Found by** a model that audited the fixes of this release.
- **How it showed.** `node replace OLD NEW` with the ports of the running OLD exited 0 and dropped OLD from the cluster file. Once stopped, OLD could not start again, although it had the only copy of its rows.
- **Cause.** The fix of tools-11 drops a leaving node whose address a new node takes, and assumed that this node is dead.
- **Fix.** Before anything is recorded, `node replace` and `node add` exit 2 if the change would drop a node that the coordinator leader lists as up. `--dry-run` makes the same checks of the new entry. A retry of a recorded command skips them.
- **A stopped node.** That first fix still dropped a node that was only stopped, paused or cut off, even with the only copy. Nothing tells such a node from a dead one, so the commands now
  also exit 2 unless each of its shards has a quorum without it. They wait up to `--timeout` for elections. A first version trusted the shards' spare counts, and its test failed: those can come from a leader that is already listed as down.
- **What remains.** If a second replica is lost before the rebuild ends, the dropped node's entry must be put back by hand. A shard that has not formed yet refuses the address too.
- **Cost.** One query when an address is taken. A machine that lost power is listed as up for 2 s more.
- **Test.** `MembershipCommandsTest.addressOfANodeCanBeTakenOnlyWhileItIsDown`, which also replaces a dead server at its address, and `addressOfAStoppedServerCannotBeTakenWhileAShardNeedsIt`.
