# exits-3: misleading, missing and repeated messages (fixed in 0.8.0)

**Found by** models that tested the commands of 0.7.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `GET /v1/node` of an empty coordinator advised `--bootstrap` although the servers had a history. | Only `status` and the error replies replaced the replica's advice. | The node asks its own coordinator why it waits. | `RecoverCoordinatorsTest` |
| `credentials reload` and a failed repository job, as of a schedule, repeated one message for each node. | Each joined the nodes' messages. | `NodeMessages` prints each text once, after the names of its nodes. | `NodeMessagesTest` |
| `recover --trust-disks` and `status` repeated one remedy for each replica. | Each replica has a line. | A remedy that equals the previous one is "as above". The JSON is unchanged. | `WaitingGroupsTest` |
| `init` did not warn that unequal zones give one server all shards. | It checked only for lost majorities. | It names a zone's only server if that has every shard while another zone has several servers. | `InitCommandTest.serverThatUnequalZonesGiveEveryShardIsNamed` |

**Cost.** None.
