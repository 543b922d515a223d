# connectors-1: One isolated server made a Java client fail healthy shards after a rotation

**Found by** a model testing the clients. A server was cut off from its peers during `user rotate`. With the new password, 12 to 18 of 60 keys failed as `INVALID` for as long as the partition lasted, although their shards had leaders elsewhere.

**Cause.** The client took one node's "the password is not that of a user" for the cluster's answer, and kept that node as the presumed leader.

**Fix.** That refusal moves an operation or a query to the shard's next replica, and ends it only when every replica that is not suspected has refused. A wrong password is still a definite error, after three round trips instead of one. The client recognizes the refusal by its text, which servers of 0.7.0 send too.
Making the node answer `NOT_LEADER` instead was rejected: a wrong password would then wait for the whole timeout.

**Test.** `RefusedLoginTest`.
