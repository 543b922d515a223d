package io.shardfence.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.Groups;
import io.shardfence.protocol.wire.Severity;
import io.shardfence.protocol.wire.StatusReply;
import org.junit.jupiter.api.Test;

class FirstStatusTest {
    @Test
    void newClusterIsStartingAndNeedsNoRecovery() {
        StatusReply status = createStatus(Groups.FORMING_REASON + "; server-2 is down");

        assertThat(StatusCommand.describeHealth(status)).startsWith("starting").contains("server-2 is down");
        assertThat(StatusCommand.listWaitingGroups(status)).isEmpty();
    }

    @Test
    void outageBesideAFormingShardIsAnOutage() {
        StatusReply status = createStatus("it has no leader");

        assertThat(StatusCommand.describeHealth(status)).startsWith("unavailable: 2 of 2 shards");
        assertThat(StatusCommand.listWaitingGroups(status)).hasSize(1);
    }

    private static StatusReply createStatus(String secondReason) {
        StatusReply.Builder status = StatusReply.newBuilder()
                .setShardCount(2)
                .setUnavailableShardCount(2)
                .setProblemCount(2);
        status.addProblemsBuilder()
                .setGroup("shard 0")
                .setSeverity(Severity.SEVERITY_UNAVAILABLE)
                .setReason(Groups.FORMING_REASON);
        status.addProblemsBuilder()
                .setGroup("shard 1")
                .setSeverity(Severity.SEVERITY_UNAVAILABLE)
                .setReason(secondReason);
        status.addWaitingGroupsBuilder().setGroup("shard 1").setNode("server-1");
        return status.build();
    }
}
