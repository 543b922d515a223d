package io.shardfence.cli.membership;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.cli.query.WaitingGroups;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.HoldText;
import io.shardfence.cli.support.Text;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.RecoverCoordinatorsReply;
import io.shardfence.protocol.wire.RecoverReply;
import io.shardfence.protocol.wire.WaitingGroup;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = {"Let groups go on without the peers that their recovery waits for.", RecoverCommand.WARNING})
public final class RecoverCommand extends ChangeCommand {
    static final String WARNING = "If a waiting node's disk is old or empty, the writes, moves, stops and aborts that"
            + " only the missing nodes hold are lost, although they were acknowledged. If it kept its disk, nothing is lost.";

    @Option(names = "--trust-disks", description = "Confirm that the waiting nodes' disks are current.")
    private boolean trustDisks;

    @Option(names = "--node", paramLabel = "NAME", description = "Only this node (default: every node that waits).")
    private @Nullable String nodeName;

    @Option(
            names = "--resume-history",
            description =
                    "Instead: confirm that the nodes only lost power while volume snapshots were being taken, and that nothing was restored.")
    private boolean resumeHistory;

    @Option(
            names = "--coordinators",
            description = "Instead, rebuild coordinators whose disks are lost or outdated from the shards.")
    private boolean coordinators;

    @Override
    protected int runCommand(AdminClient admin) {
        if (resumeHistory) {
            return resumeHistory(admin);
        } else if (findId() != null) {
            throw new IllegalArgumentException("--id needs --resume-history");
        }
        if (coordinators) {
            if (trustDisks || nodeName != null) {
                throw new IllegalArgumentException("--coordinators takes neither --trust-disks nor --node");
            }
            RecoverCoordinatorsReply reply = admin.recoverCoordinators();
            printResult(reply, () -> CoordinatorRecoveryText.describeRecovery(reply, this::formatCommand));
            return ExitCodes.OK;
        }
        ClusterFile file = getClusterFile();
        List<NodeEntry> nodes = nodeName == null ? file.nodes() : List.of(file.getNode(nodeName));
        List<WaitingGroup> groups = WaitingGroups.findGroups(admin, nodes);
        if (!groups.isEmpty()) {
            getErr().println(WaitingGroups.describeGroups(groups));
        } else if (!trustDisks) {
            printNotice("No reachable node waits for a peer.");
        }
        printNotice(WARNING);
        if (!trustDisks) {
            throw new IllegalArgumentException("nothing was changed; confirm with --trust-disks");
        }
        RecoverReply.Builder result = RecoverReply.newBuilder();
        List<String> recoveredNames = new ArrayList<>();
        for (String name : groups.stream().map(WaitingGroup::getNode).distinct().toList()) {
            try {
                result.mergeFrom(admin.trustDisks(file.getNode(name)));
            } catch (AdminException e) {
                // One node's refusal is not the command's, once that has taken effect on another.
                throw recoveredNames.isEmpty()
                        ? e
                        : new AdminException(Outcomes.createRetryable("recovered " + String.join(", ", recoveredNames)
                                + ", but not " + name + ": " + e.getOutcome().getReason()));
            }
            recoveredNames.add(name);
        }
        printResult(
                result.build(),
                () -> groups.isEmpty()
                        ? "No reachable node waits for a peer, so nothing was changed."
                        : describeResult(result.build()));
        return result.getRefusedGroupsCount() == 0 ? ExitCodes.OK : ExitCodes.REFUSED;
    }

    private int resumeHistory(AdminClient admin) {
        if (trustDisks || coordinators || nodeName != null) {
            throw new IllegalArgumentException("--resume-history excludes --trust-disks, --coordinators and --node");
        }
        CommandReply reply = admin.resumeHistory(getId("resume"));
        return reportReply(
                reply,
                () -> "The nodes resume their history. Discard the volume snapshots that were being taken.\n"
                        + HoldText.describeHolds(
                                reply.getOutcome().getRemainingHoldsList(),
                                reply.getOutcome().getTimeUs(),
                                this::formatCommand));
    }

    private static String describeResult(RecoverReply result) {
        String recovered = "Recovered " + Text.formatCount(result.getRecoveredGroupsCount(), "replica") + ".";
        return result.getRefusedGroupsCount() == 0
                ? recovered
                : recovered + " Trusting their disks cannot help "
                        + Text.formatCount(result.getRefusedGroupsCount(), "replica") + ".\n"
                        + WaitingGroups.describeGroups(result.getRefusedGroupsList());
    }
}
