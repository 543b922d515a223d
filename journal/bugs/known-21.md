# known-21: A server that had rejoined its peers still served a removed user

**Found by** a model reading the project's own records, which called it a trade-off with availability. A server was cut off during `user remove`, the coordinators went down, and the partition ended.
30 s later the server still admitted the user, for rows and for `POST /v1/recover`, although every other server knew of the removal.

**Cause.** `UserTableKeeper` asked other servers only until the first had answered after a start. It also asked only those of the cluster file, which a replaced server leaves.

**Fix.** It asks three random servers of its topology each second, unless a leader of the coordinators has confirmed its version within 2 s. The request names the known topology, and a server that has the same omits it, as a coordinator does.
A server of 0.7.0 sends it whole, so no gate is needed.

- Asking always was rejected: each server would in time connect to every other one, which copysets avoid.
- Asking the coordinators too was rejected: a few survivors of a lost quorum would get a request from every server each second.

**Cost.** Three small requests a second for each node while there is no leader, and from the leader itself.

**What remains.** A node all of whose reachable peers have missed the removal cannot learn it. Refusing logins there would end the promise that rows need no coordinator quorum.

**Test.** `UserTableKeeperTest`.
