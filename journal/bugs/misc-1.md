# misc-1: A job was accepted for servers that share a disk without room for their sum

**Found by** a model that tested disk space.

**How it showed.** A reshard of 458 MiB onto two servers of one 400 MiB disk was accepted, and waited for space.

**Cause.** Each server reported the whole free space, and `CapacityCheck` looked at one server at a time.

**Fix.** Servers report their device number. Reshards and drains must also fit on each file system with the same host, device and capacity. Host and capacity alone, which
`DiskSizes` uses, would refuse valid jobs on a host with several equal disks.

The drain's check had a second gap of the kind: two rules that fit only separately. It now sums all rules whose shards lie within each rule's shards, and within the union.
That is necessary, not sufficient: three or more partly overlapping rules can still pass, and the drain then waits and says so.

**Cost.** Directories with equal quotas on one device count as one disk. The balancer and repair still look at one server, and stop when its reported free space runs low.

**Test.** `CapacityTest.jobMustFitOnAFileSystemThatItsRecipientsShare` and `drainIsRejectedIfItsRulesFitOnlySeparately`.
