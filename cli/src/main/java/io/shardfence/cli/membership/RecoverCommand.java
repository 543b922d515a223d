package io.shardfence.cli.membership;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.cli.query.ClusterNodes;
import io.shardfence.cli.query.WaitingGroups;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.HoldText;
import io.shardfence.cli.support.Text;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.LostNodesReply;
import io.shardfence.protocol.wire.RecoverCoordinatorsReply;
import io.shardfence.protocol.wire.RecoverReply;
import io.shardfence.protocol.wire.WaitingGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = {"Let groups go on without the peers that their recovery waits for.", RecoverCommand.WARNING})
public final class RecoverCommand extends ChangeCommand {
    static final String WARNING = "If a waiting node's disk is old or empty, the writes, moves, stops and aborts that"
            + " only the missing nodes hold are lost, although they were acknowledged. If it kept its disk, nothing is lost.";

    /** The coordinators may be down, and the nodes of the cluster file must then still be asked. */
    private static final Duration TOPOLOGY_TIMEOUT = Duration.ofSeconds(5);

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

    @Mixin
    private LostNodesOptions lostNodes = new LostNodesOptions();

    @Override
    protected int runCommand(AdminClient admin) {
        if (lostNodes.checkSelection(coordinators)) {
            return recoverLostNodes(admin);
        }
        if (resumeHistory) {
            return resumeHistory(admin);
        } else if (findId() != null) {
            throw new IllegalArgumentException("--id needs --resume-history");
        }
        if (coordinators) {
            if (trustDisks || nodeName != null) {
                throw new IllegalArgumentException("--coordinators takes neither --trust-disks nor --node");
            }
            RecoverCoordinatorsReply reply = admin.recoverCoordinators(lostNodes.acceptsDataLoss());
            printResult(reply, () -> CoordinatorRecoveryText.describeRecovery(reply, this::formatCommand));
            return ExitCodes.OK;
        }
        ClusterFile file = getClusterFile();
        Map<String, NodeEntry> knownNodes = ClusterNodes.findKnownNodes(admin.withTimeout(TOPOLOGY_TIMEOUT), file);
        Function<String, NodeEntry> getNode =
                name -> Objects.requireNonNullElseGet(knownNodes.get(name), () -> file.getNode(name));
        List<NodeEntry> nodes = nodeName == null ? List.copyOf(knownNodes.values()) : List.of(getNode.apply(nodeName));
        List<WaitingGroup> groups = WaitingGroups.findGroupsWithRetry(admin, nodes);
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
                result.mergeFrom(admin.trustDisks(getNode.apply(name)));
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
                        ? "No reachable node waits for a peer, so nothing was changed. If a group has no quorum, start its nodes, or"
                                + " use --lost-nodes; `status` names them."
                        : describeResult(result.build()));
        return result.getRecoveredGroupsCount() > 0 && result.getRefusedGroupsCount() == 0
                ? ExitCodes.OK
                : ExitCodes.REFUSED;
    }

    private int recoverLostNodes(AdminClient admin) {
        if (trustDisks || coordinators || resumeHistory || nodeName != null || findId() != null) {
            throw new IllegalArgumentException(
                    "--lost-nodes excludes --trust-disks, --coordinators, --resume-history, --node and --id");
        }
        LostNodesReply reply = lostNodes.runRecovery(
                admin,
                getClusterFile(),
                getTimeout(),
                groups -> getErr().println("Giving up " + Text.escapeUnprintable(lostNodes.joinNames()) + ":\n"
                        + LostNodesText.describeGroups(groups)));
        printResult(
                reply,
                () -> LostNodesText.describeGroups(reply.getGroupsList()) + "\n"
                        + LostNodesText.describeIncompleteRanges(reply.getIncompleteRangesList())
                        + describeNextStep(reply));
        if (lostNodes.isDryRun() || (reply.getFinished() && !reply.hasProblem())) {
            return ExitCodes.OK;
        }
        return reply.getFinished() ? ExitCodes.REFUSED : ExitCodes.RETRYABLE;
    }

    private String describeNextStep(LostNodesReply reply) {
        if (lostNodes.isDryRun()) {
            return "Nothing was changed. To give these nodes up for good, power their machines off, and run: "
                    + formatCommand("recover --lost-nodes " + lostNodes.joinNames() + " --accept-data-loss");
        } else if (!reply.getFinished()) {
            return "Not finished, because " + Text.escapeUnprintable(reply.getProblem()) + ". Run the command again.";
        }
        return reply.hasProblem()
                ? "Every group with a survivor has a leader, but " + Text.escapeUnprintable(reply.getProblem()) + "."
                : "Done. The cluster refuses these nodes from now on. Run `node replace` or `node remove` for each, and wait for `health`.";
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
        if (result.getRecoveredGroupsCount() + result.getRefusedGroupsCount() == 0) {
            return "The replicas had stopped waiting by themselves, so nothing was changed.";
        }
        String recovered = "Recovered " + Text.formatCount(result.getRecoveredGroupsCount(), "replica") + ".";
        return result.getRefusedGroupsCount() == 0
                ? recovered + " Check `status`: it names the ranges whose rows an old disk has lost in a move."
                : recovered + " Trusting their disks cannot help "
                        + Text.formatCount(result.getRefusedGroupsCount(), "replica") + ".\n"
                        + WaitingGroups.describeGroups(result.getRefusedGroupsList())
                        + "\nIf the missing nodes are lost for good, use --lost-nodes.";
    }
}
