package io.shardfence.cli.membership;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.ClusterCommand;
import io.shardfence.cli.support.CommandGroup;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.Table;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.FinalizeUpgradeCommand;
import io.shardfence.protocol.wire.UpgradeNode;
import io.shardfence.protocol.wire.UpgradeReply;
import io.shardfence.protocol.wire.UpgradeState;
import io.shardfence.protocol.wire.VersionReport;
import picocli.CommandLine;

@CommandLine.Command(
        description = "Show the progress of a rolling upgrade, or finalize it.",
        subcommands = {UpgradeCommand.ShowUpgrade.class, UpgradeCommand.FinalizeUpgrade.class})
public final class UpgradeCommand extends CommandGroup {
    /**
     * A leader of the earlier release knows of this one only from the nodes that it hears, so it takes the upgrade for finalized while
     * the only upgraded node is down. That is the usual reason to roll back.
     */
    static UpgradeReply accountForSilentNodes(UpgradeReply upgrade) {
        boolean mayBeUpgrading = upgrade.getState() == UpgradeState.UPGRADE_STATE_FINALIZED
                && upgrade.getClusterVersion() < VersionRange.SUPPORTED.max()
                && !upgrade.getNodesList().stream().allMatch(UpgradeNode::hasVersion);
        return mayBeUpgrading
                ? upgrade.toBuilder()
                        .setState(UpgradeState.UPGRADE_STATE_IN_PROGRESS)
                        .setRollbackPossible(true)
                        .build()
                : upgrade;
    }

    /** A cluster in which no node has this release finalizes the version that it already has, which is not what the caller asked for. */
    static CommandReply requireOwnVersion(CommandReply reply) {
        int clusterVersion = reply.getOutcome().getClusterVersion();
        if (ExitCodes.getExitCode(reply) != ExitCodes.OK || clusterVersion >= VersionRange.SUPPORTED.max()) {
            return reply;
        }
        return reply.toBuilder()
                .setOutcome(Outcomes.createRejected("the cluster version stays " + clusterVersion
                        + ", because no node ran a release that supports " + VersionRange.SUPPORTED.max()))
                .build();
    }

    @CommandLine.Command(name = "status", description = "Show each node's version, and whether a rollback is possible.")
    static final class ShowUpgrade extends ClusterCommand {
        @Override
        protected int runCommand(AdminClient admin) {
            UpgradeReply upgrade = accountForSilentNodes(admin.getUpgrade());
            printResult(upgrade, () -> describeState(upgrade) + "\n\n" + createTable(upgrade));
            return ExitCodes.OK;
        }

        private String describeState(UpgradeReply upgrade) {
            String state = switch (upgrade.getState()) {
                case UPGRADE_STATE_FINALIZED -> "No running node supports a later one.";
                case UPGRADE_STATE_IN_PROGRESS ->
                    "The upgrade cannot be finalized yet: " + upgrade.getFinalizeRefusal() + ".";
                case UPGRADE_STATE_READY ->
                    "Every node supports the next one. Switch with: " + formatCommand("upgrade finalize");
                case UPGRADE_STATE_FINALIZING ->
                    "Some nodes use another one. If that lasts, run: " + formatCommand("upgrade finalize");
                case UPGRADE_STATE_UNSPECIFIED, UNRECOGNIZED ->
                    "The upgrade has a state that this release does not know.";
            };
            return "The cluster version is " + upgrade.getClusterVersion() + ". " + state + "\n"
                    + (upgrade.getRollbackPossible()
                            ? "A rollback to the previous release is possible."
                            : "A rollback to an earlier cluster version is not possible.");
        }

        private static Table createTable(UpgradeReply upgrade) {
            Table table = new Table("NAME", "VERSION", "SUPPORTS", "ACTIVE");
            for (UpgradeNode node : upgrade.getNodesList()) {
                VersionReport version = node.getVersion();
                table.addRow(
                        node.getName(),
                        node.hasVersion() ? version.getRelease() : "silent",
                        node.hasVersion() ? new VersionRange(version.getMinVersion(), version.getMaxVersion()) : "-",
                        version.getActiveVersion() > 0 ? version.getActiveVersion() : "-");
            }
            return table;
        }
    }

    @CommandLine.Command(
            name = "finalize",
            description =
                    "Switch to the formats and features of the release that every node runs. It cannot be undone.")
    static final class FinalizeUpgrade extends ChangeCommand {
        @Override
        protected int runCommand(AdminClient admin) {
            CommandReply reply = submitCommand(
                    admin,
                    "finalize",
                    Command.newBuilder().setFinalizeUpgrade(FinalizeUpgradeCommand.getDefaultInstance()));
            return reportReply(
                    requireOwnVersion(reply),
                    () -> "Every shard uses cluster version "
                            + reply.getOutcome().getClusterVersion() + ".");
        }
    }
}
