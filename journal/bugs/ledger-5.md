# ledger-5: a recreated cluster waited for a node that had been replaced

- **Found by** a model testing the operator's tools.
- **How it showed.** After a finished `node replace`, a cluster was created again from its file. It did not become healthy, and the restore failed.
- **Cause.** The file lists a departed node as `leaving` until the next `node` command, and `--bootstrap` made it a founder.
- **Fix.** A coordinator with `--bootstrap` ignores the leaving nodes, and passes their initial replicas on. A leaving coordinator does not bootstrap.
- **Rejected.** Dropping the node at the end of `--wait` would miss removals without it, and the file's copies. Ignoring leaving nodes at every start would hide voters from a coordinator with an old disk.
- **What remains.** By reading: a founder that restarts without `--bootstrap` before the cluster's first entry, and then leads, proposes the whole file.
- **Cost.** None.
- **Test.** `MembershipCommandsTest.clusterThatIsRecreatedFromItsFileOmitsTheLeavingNodes`.
