# disks-2: a shard that starts wholly on old disks loses its later writes without a warning

**A limit.** Found by a model reading the recovery rules.

**How it shows.** The only replica of a shard starts on an old disk, or all its replicas and commit witnesses do. It serves the rows of that time. `status` warns only if it has lost a move.

**Proof.** Copy those disks at time t, and take two runs:

1. Those machines lose power at t, and start again. The shard must serve, and nothing is lost.
2. A client's write is acknowledged just after t, and they lose power before they send anything to another machine. They start on the copies.

Every node has the same disk and has received the same messages in both. So the shard serves in the second too, and warns in both or in neither.
Only a write that waits for a further machine avoids that, and such a machine is a replica or a commit witness.

**Not built.** Coordinators that have run throughout could warn of disks that are older than the shard's last report. That would restore no row, and its silence would prove nothing.

**Way out.** Use three replicas, and never put back single disks. Restore a backup, or [all volumes](../../docs/operating/snapshots.md).
