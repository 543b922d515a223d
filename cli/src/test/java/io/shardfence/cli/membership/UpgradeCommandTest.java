package io.shardfence.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.cli.support.ExitCodes;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.UpgradeNode;
import io.shardfence.protocol.wire.UpgradeReply;
import io.shardfence.protocol.wire.UpgradeState;
import org.junit.jupiter.api.Test;

/** The replies are those of a leader that runs the previous release. */
class UpgradeCommandTest {
    private static final int OWN_VERSION = VersionRange.SUPPORTED.max();

    @Test
    void rollbackStaysPossibleWhileTheOnlyUpgradedNodeIsDown() {
        UpgradeReply.Builder reply = UpgradeReply.newBuilder()
                .setState(UpgradeState.UPGRADE_STATE_FINALIZED)
                .addNodes(UpgradeNode.newBuilder().setName("silent"));

        UpgradeReply earlier = UpgradeCommand.accountForSilentNodes(
                reply.setClusterVersion(OWN_VERSION - 1).build());
        UpgradeReply finalized = reply.setClusterVersion(OWN_VERSION).build();

        assertThat(earlier.getRollbackPossible()).isTrue();
        assertThat(earlier.getState()).isEqualTo(UpgradeState.UPGRADE_STATE_IN_PROGRESS);
        assertThat(UpgradeCommand.accountForSilentNodes(finalized)).isEqualTo(finalized);
    }

    @Test
    void finalizationOfTheEarlierVersionIsRefused() {
        assertThat(getExitCode(OWN_VERSION - 1)).isEqualTo(ExitCodes.REFUSED);
        assertThat(getExitCode(OWN_VERSION)).isEqualTo(ExitCodes.OK);
    }

    private static int getExitCode(int clusterVersion) {
        return ExitCodes.getExitCode(UpgradeCommand.requireOwnVersion(CommandReply.newBuilder()
                .setOutcome(Outcomes.createOk().setClusterVersion(clusterVersion))
                .build()));
    }
}
