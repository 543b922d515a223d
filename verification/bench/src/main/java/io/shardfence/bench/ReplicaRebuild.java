package io.shardfence.bench;

import io.shardfence.protocol.wire.ChangeNodeCommand;
import java.time.Duration;

/** Removes a server from the cluster, so that its replicas are rebuilt on the others. */
record ReplicaRebuild(RunContext run, CommandRecorder commands, String server) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** Returns when no shard has a replica on the server. */
    void rebuildReplicas() {
        commands.sendCommand(commands.createCommand("remove-node")
                        .setChangeNode(ChangeNodeCommand.newBuilder().setRemove(server))
                        .build())
                .requireOk();
        if (!RunClock.waitUntil(
                () -> run.control().getShards().stream()
                        .noneMatch(shard -> shard.getReplicasList().contains(server)),
                POLL_INTERVAL,
                ReshardDriver.COMMIT_TIMEOUT)) {
            throw new BenchException(server + " still has replicas after " + ReshardDriver.COMMIT_TIMEOUT);
        }
    }
}
