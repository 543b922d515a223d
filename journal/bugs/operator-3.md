# operator-3: No server replaced its stores once a founding server had left

**Found by.** A model testing the operator's procedures.

**How it showed.** After `node replace`, a server with a damaged log exited with `The data directory is corrupt` at every start.

**Cause.** The replica count came from the cluster file's initial lists, which lose each server that leaves. For coordinators it included leaving ones.

**Fix.** Each node writes the size of its groups to `group-size` when a topology changes it.

**Cost.** A directory that is damaged before its first start on this version still depends on the cluster file, now on its longest list.

**Tests.** `GroupSizeFileTest`.
