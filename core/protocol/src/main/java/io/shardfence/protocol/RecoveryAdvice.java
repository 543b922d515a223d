package io.shardfence.protocol;

import io.shardfence.protocol.wire.DiskEvidence;
import io.shardfence.protocol.wire.WaitingGroup;
import io.shardfence.protocol.wire.WaitingReplica;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Tells an operator why a replica waits for its peers, and what ends the wait. */
public record RecoveryAdvice(IntFunction<String> nodeNames, IntPredicate isKnownToRun) {
    public static final String COORDINATORS_COMMAND = "`recover --coordinators`";
    /** A warning of the status contains it while some range has lost rows and refuses requests. */
    public static final String ACCEPT_LOSS_COMMAND = "shardfence repair accept-loss --range ";

    private static final String TRUST_COMMAND = "`shardfence recover --trust-disks`";
    private static final String BOOTSTRAP_REMEDY =
            "its log is empty. If the cluster is new, restart the coordinators with --bootstrap. Otherwise ";
    private static final String OUTDATED_DISK_REMEDY =
            "its disk is an old volume snapshot, so it needs the other replicas to run on their current"
                    + " disks. To go back to the snapshots, stop all nodes, restore every volume again, and run `shardfence restore --volumes`. If the"
                    + " current disks are lost, " + TRUST_COMMAND
                    + " goes on, and loses the writes since the snapshots";

    public static String formatLostNodesCommand(Collection<String> names) {
        return "`shardfence recover --lost-nodes " + String.join(",", names) + " --dry-run`";
    }

    /** An empty replica does not know that the servers have a history, but its coordinator's {@code reason} for waiting may say so. */
    public static List<WaitingGroup> replaceBootstrapAdvice(List<WaitingGroup> groups, String reason) {
        if (!reason.contains(COORDINATORS_COMMAND)) {
            return groups;
        }
        return groups.stream()
                .map(group -> group.getRemedy().startsWith(BOOTSTRAP_REMEDY)
                        ? group.toBuilder().setRemedy(reason).build()
                        : group)
                .toList();
    }

    public WaitingGroup describeWait(int node, WaitingReplica waiting) {
        WaitingGroup.Builder group = WaitingGroup.newBuilder()
                .setGroup(Groups.formatName(waiting.getGroup()))
                .setNode(nodeNames.apply(node));
        List<Integer> missingNodes = listMissingNodes(node, waiting);
        if (waiting.getOutdatedDisk() && !waiting.getCatchingUp()) {
            (missingNodes.isEmpty() ? List.of(node) : missingNodes)
                    .forEach(missing -> group.addMissingNodes(nodeNames.apply(missing)));
            return group.setRemedy(OUTDATED_DISK_REMEDY).build();
        }
        if (waiting.getLacksCommitWitness() || waiting.getUnreachedWitnessIndex() > 0) {
            return describeWitnessWait(node, waiting, group);
        }
        if (waiting.getUnreachedCommitIndex() == 0 && (waiting.getCatchingUp() || missingNodes.isEmpty())) {
            return group.setRemedy("none needed: it is catching up").build();
        }
        missingNodes.forEach(missing -> group.addMissingNodes(nodeNames.apply(missing)));
        waiting.getDisksList().forEach(disk -> group.addEvidence(describeDisk(disk, waiting.getGroup())));
        return group.setRemedy(describeRemedy(node, waiting)).build();
    }

    private WaitingGroup describeWitnessWait(int node, WaitingReplica waiting, WaitingGroup.Builder group) {
        List<Integer> missingNodes = new ArrayList<>(waiting.getMissingNodesList());
        waiting.getDisksList().forEach(disk -> group.addEvidence(describeDisk(disk, waiting.getGroup())));
        if (waiting.getLacksCommitWitness()) {
            missingNodes.addAll(waiting.getMissingCommitWitnessesList());
            group.setRemedy("it needs its third replica or one of its commit witnesses, so start one of "
                    + joinNames(missingNodes) + "; if that is impossible, " + TRUST_COMMAND
                    + " goes on, and loses data if a remaining disk is old. If all three are lost for good, "
                    + formatLostNodesCommand(
                            missingNodes.stream().map(nodeNames::apply).toList()) + " says whether that could happen");
        } else {
            group.setRemedy("a commit witness has recorded entry " + waiting.getUnreachedWitnessIndex()
                    + ", which no replica that has answered holds; "
                    + (missingNodes.isEmpty() ? "" : "start " + joinNames(missingNodes) + ", and ")
                    + "check that each replica runs on its latest disk"
                    + (waiting.getTrustResumes()
                            ? ". If those disks are lost, " + TRUST_COMMAND
                                    + " goes on, and gives up the acknowledged writes up to that entry that the logs lack"
                            : ""));
        }
        (missingNodes.isEmpty() ? List.of(node) : missingNodes)
                .forEach(missing -> group.addMissingNodes(nodeNames.apply(missing)));
        return group.build();
    }

    /** A node that has started with the marker of a volume snapshot has opened no group, and is itself what they miss. */
    public WaitingGroup describeParkedNode(int node) {
        return WaitingGroup.newBuilder()
                .setGroup("all")
                .setNode(nodeNames.apply(node))
                .addMissingNodes(nodeNames.apply(node))
                .setRemedy(VolumeRestores.MARKER_REMEDY)
                .build();
    }

    private static List<Integer> listMissingNodes(int node, WaitingReplica waiting) {
        if (waiting.getMissingNodesCount() > 0) {
            return waiting.getMissingNodesList();
        } else if (waiting.getUnreachedCommitIndex() > 0 || waiting.getBlockedByKeptLog()) {
            // All peers have answered, and only the damaged stores have the missing entries.
            return waiting.getDamagedNodesList();
        } else if (waiting.getDivergedNodesCount() > 0) {
            return waiting.getSilentNodesList();
        }
        return waiting.getLacksSource()
                ? waiting.getDisksList().stream()
                        .map(DiskEvidence::getNode)
                        .filter(peer -> peer != node)
                        .toList()
                : List.of();
    }

    private String describeConflict(WaitingReplica waiting, List<Integer> stopped) {
        String problem = waiting.getLacksSource()
                ? "its disk is from during a rebuild, and no peer that has answered has the state that it was fetching"
                : "its log has diverged from that of " + joinNames(waiting.getDivergedNodesList());
        String start = stopped.isEmpty()
                ? "; check that each peer runs on its latest disk; if so, or after a restore of volumes, "
                : "; start " + joinNames(stopped) + "; if that is impossible, ";
        return waiting.getRebuildSource() != 0 && waiting.getTrustResumes()
                ? problem + start + TRUST_COMMAND + " rebuilds it from " + nodeNames.apply(waiting.getRebuildSource())
                        + ", and gives up its later entries"
                : problem + start + "empty the data directory of the node whose later entries are to be given up"
                        + " (after a restore of volumes, the one that started late, and otherwise the one that was absent), start it, and run "
                        + TRUST_COMMAND;
    }

    private String describeKeptStores(WaitingReplica waiting, List<Integer> stopped) {
        String remedy = (stopped.isEmpty() ? "" : "start " + joinNames(stopped) + "; ")
                + joinNames(waiting.getDamagedNodesList())
                + " could not read the stores that are now in damaged/ in the data directory. Once they are readable, a node"
                + " without any other log restarts with them; otherwise stop it, and replace its log/ and state/ by them";
        if (waiting.getUnreachedCommitIndex() > 0) {
            return remedy + ". They hold committed entry " + waiting.getUnreachedCommitIndex()
                    + ", which no running replica has. To give up those acknowledged writes, stop each such node, move"
                    + " damaged/ out of its data directory, and start it";
        }
        if (waiting.getBlockedByKeptLog()) {
            remedy +=
                    ". They may hold later entries than the other replicas, so check that each of those runs on its latest disk";
        }
        return waiting.getTrustResumes()
                ? remedy + ". If the stores are lost, " + TRUST_COMMAND
                        + " goes on without deleting them, and may lose acknowledged data"
                : remedy + ". If they are lost, restore a backup into a new cluster";
    }

    private String describeRemedy(int node, WaitingReplica waiting) {
        List<Integer> silent = waiting.getSilentNodesList();
        List<Integer> empty = waiting.getEmptyNodesList();
        List<Integer> stopped =
                silent.stream().filter(peer -> !isKnownToRun.test(peer)).toList();
        List<Integer> unanswering = waiting.getMissingNodesList().stream()
                .filter(peer -> !stopped.contains(peer)
                        && !empty.contains(peer)
                        && !waiting.getDivergedNodesList().contains(peer))
                .toList();
        if (waiting.getDamagedNodesCount() > 0 && (unanswering.isEmpty() || waiting.getUnreachedCommitIndex() > 0)) {
            return describeKeptStores(waiting, stopped);
        }
        if (unanswering.isEmpty() && (waiting.getLacksSource() || waiting.getDivergedNodesCount() > 0)) {
            return describeConflict(waiting, stopped);
        }
        if (!unanswering.isEmpty() && stopped.isEmpty()) {
            return "it waits for " + joinNames(unanswering)
                    + ", already running; if this lasts, check the network between them and their disks";
        }
        String emptyDisks = "the disk is empty on " + joinNames(empty);
        if (!stopped.isEmpty()) {
            String remedy = "start " + joinNames(stopped)
                    + (waiting.getMissingCommitWitnessesCount() == 0
                            ? ""
                            : " (a commit witness is missing too: " + joinNames(waiting.getMissingCommitWitnessesList())
                                    + ")");
            if (!unanswering.isEmpty()) {
                return remedy;
            }
            return !waiting.getTrustResumes()
                    ? remedy + "; if their disks are lost for good, begin with "
                            + formatLostNodesCommand(
                                    stopped.stream().map(nodeNames::apply).toList())
                    : remedy + "; if that is impossible, " + TRUST_COMMAND + " goes on, "
                            + (empty.isEmpty()
                                    ? "and loses data if a remaining disk is old"
                                    : "but " + emptyDisks + ", so it may lose acknowledged data");
        }
        String remedy = emptyDisks + "; check the data directories and mounts";
        if (waiting.getTrustResumes()) {
            return remedy + ". If they are lost, " + TRUST_COMMAND
                    + " goes on from the remaining replica, and may lose acknowledged data";
        }
        return waiting.getGroup() == Groups.COORDINATOR && empty.contains(node)
                ? BOOTSTRAP_REMEDY + remedy
                : remedy + ". If they are lost, restore a backup into a new cluster";
    }

    private String describeDisk(DiskEvidence disk, int group) {
        String status = switch (disk.getStatus()) {
            case DISK_STATUS_RECOVERED -> "it has recovered, so its disk is current";
            case DISK_STATUS_TOKEN_GRANTED -> "it was shut down cleanly, and no other start of that disk is known";
            case DISK_STATUS_TOKEN_PENDING ->
                "it was shut down cleanly, which the " + (group == Groups.COORDINATOR ? "servers" : "coordinators")
                        + " have yet to confirm";
            case DISK_STATUS_TOKEN_USED -> "its disk was started before, so it is probably an old copy";
            case DISK_STATUS_UNPROVED, UNRECOGNIZED -> "nothing proves that its disk is current";
        };
        return nodeNames.apply(disk.getNode()) + ": the log ends at entry " + disk.getLastIndex() + " of term "
                + disk.getLastTerm() + "; " + status;
    }

    private String joinNames(List<Integer> nodes) {
        return nodes.stream().map(nodeNames::apply).collect(Collectors.joining(" and "));
    }
}
