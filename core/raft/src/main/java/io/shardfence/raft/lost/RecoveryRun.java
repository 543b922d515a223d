package io.shardfence.raft.lost;

import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.DataLoss;
import io.shardfence.protocol.wire.LostGroup;
import io.shardfence.protocol.wire.LostNodesMessage;
import io.shardfence.protocol.wire.LostNodesReply;
import io.shardfence.protocol.wire.LostNodesRequest;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.StatusQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One request of {@code recover --lost-nodes}. Each round surveys all nodes and takes the next step, so a request can be interrupted
 * and repeated anywhere. The steps are: the coordinators go on, they log the lost nodes, every survivor refuses those, and the shards go on.
 */
final class RecoveryRun {
    /** A survivor may hear a dead node for its failure timeout, and a busy one may miss a survey. */
    private static final int MAX_BLOCKED_ROUND_COUNT = 2;

    private static final int MAX_AUDITED_GROUP_COUNT = 100;

    /** Each replacement of the voters restarts the source's election timeout, so one in every round would prevent the election. */
    private static final long REPLACEMENT_INTERVAL_MS = 5_000;

    private final Environment env;
    private final LostNodeRecovery node;
    private final LostNodesRequest request;
    private final Set<Integer> lostNodes;
    private final LostNodeRecovery.AdminSender admin;
    private final LostNodeRecovery.Listener listener;
    private final String commandId;
    private final long deadlineMs;
    private final Map<Integer, LostGroup> lossesByGroup = new TreeMap<>();
    private final Map<Integer, Long> nextReplacementMsByGroup = new TreeMap<>();
    private @Nullable Command record;
    private int blockedRoundCount;
    private boolean hasActed;
    /** The coordinators have no state or are rolled back, and {@code recover --coordinators} needs a leader in every shard. */
    private boolean isFenceImpossible;

    RecoveryRun(
            Environment env,
            LostNodeRecovery node,
            LostNodesRequest request,
            Set<Integer> lostNodes,
            LostNodeRecovery.AdminSender admin,
            LostNodeRecovery.Listener listener) {
        this.env = env;
        this.node = node;
        this.request = request;
        this.lostNodes = lostNodes;
        this.admin = admin;
        this.listener = listener;
        commandId = "lost-nodes-" + Long.toHexString(env.random().nextLong());
        deadlineMs = env.scheduler().getNowMs() + request.getTimeoutMs();
    }

    void startRound() {
        node.runSurvey(lostNodes, !hasActed, this::onSurvey);
    }

    private void onSurvey(SurveyResult survey) {
        List<GroupPlan> allPlans = survey.planGroups();
        List<GroupPlan> plans = allPlans.stream().filter(GroupPlan::isAffected).toList();
        Optional<String> blocker = findBlocker(survey, plans);
        if (blocker.isPresent()) {
            if (!hasActed && ++blockedRoundCount >= MAX_BLOCKED_ROUND_COUNT) {
                listener.onRefusal(Outcomes.createRejected(blocker.orElseThrow()));
            } else {
                endRound(blocker.orElseThrow());
            }
            return;
        }
        plans.stream()
                .filter(plan ->
                        request.getDryRun() || plan.listRequiredSilentNodes().isEmpty())
                .forEach(plan -> plan.describeLoss().ifPresent(loss -> lossesByGroup.putIfAbsent(plan.group(), loss)));
        if (request.getDryRun()) {
            listener.onReply(createReply().build());
            return;
        }
        hasActed = true;
        isFenceImpossible |= !survey.hasCoordinatorState();
        List<GroupPlan> unfinished =
                plans.stream().filter(GroupPlan::isUnfinished).toList();
        if (!unfinished.isEmpty() && unfinished.get(0).group() == Groups.COORDINATOR) {
            sendOrders(unfinished.subList(0, 1));
        } else if (!survey.isFenced() && !isFenceImpossible) {
            logLostNodes();
        } else if (!unfinished.isEmpty()) {
            sendOrders(isFenceImpossible ? unfinished : selectFirstShards(unfinished, allPlans.get(0)));
        } else if (allPlans.stream().anyMatch(GroupPlan::doubtsOwnership) && !isFenceImpossible) {
            sendAbandonedShards(survey, allPlans);
            checkRollback("some shards wait for the coordinators to confirm their chunks");
        } else {
            finishRequest(allPlans);
        }
    }

    /**
     * Coordinators that have lost a commit would confirm their outdated map to a shard that has lost it too, which would then serve the
     * chunks that it has given away. So the shards that have applied later commits go on first: their reports show the rollback.
     */
    private static List<GroupPlan> selectFirstShards(List<GroupPlan> shards, GroupPlan coordinators) {
        List<GroupPlan> laterShards = shards.stream()
                .filter(plan -> plan.getMapVersion() > coordinators.getMapVersion())
                .toList();
        return laterShards.isEmpty() ? shards : laterShards;
    }

    private Optional<String> findBlocker(SurveyResult survey, List<GroupPlan> plans) {
        Set<Integer> runningNodes = new TreeSet<>(lostNodes);
        runningNodes.removeIf(lostNode -> !survey.hasAnswered(lostNode));
        survey.reports().values().forEach(report -> runningNodes.addAll(report.getHeardNodesList()));
        if (!runningNodes.isEmpty()) {
            return Optional.of(survey.joinNames(runningNodes) + " still " + (runningNodes.size() == 1 ? "runs" : "run")
                    + "; stop every node that is lost, and name no other");
        }
        List<Integer> laterNodes = survey.listNodesWithUnknownShards();
        if (!laterNodes.isEmpty()) {
            return Optional.of(
                    "the topology of " + survey.joinNames(List.of(env.nodeId())) + " lacks shards that are on "
                            + survey.joinNames(laterNodes.subList(0, 1))
                            + "; send the request to that server, for example by naming it first in the cluster file");
        }
        Set<Integer> parkedNodes = new TreeSet<>();
        for (GroupPlan plan : plans) {
            List<Integer> silentNodes = plan.listRequiredSilentNodes().stream()
                    .filter(member -> !survey.hasAnswered(member))
                    .toList();
            if (!silentNodes.isEmpty()) {
                return Optional.of(Groups.formatName(plan.group()) + " also has a replica on "
                        + survey.joinNames(silentNodes)
                        + ", which does not answer; start it, or name it too if it is lost");
            }
            parkedNodes.addAll(plan.listRequiredSilentNodes());
        }
        return parkedNodes.isEmpty() ? Optional.empty() : findParkedBlocker(survey, plans.get(0), parkedNodes);
    }

    /** Only a coordinator leader lets a parked server open its replicas, so such a server must not block the coordinators' step. */
    private static Optional<String> findParkedBlocker(
            SurveyResult survey, GroupPlan firstPlan, Set<Integer> parkedNodes) {
        boolean hasParkedCoordinator =
                Topologies.listCoordinators(survey.topology()).stream().anyMatch(survey.parkedNodes()::contains);
        if (firstPlan.group() == Groups.COORDINATOR
                && firstPlan.isUnfinished()
                && firstPlan.listRequiredSilentNodes().isEmpty()) {
            return Optional.empty();
        }
        return Optional.of("no replica runs on " + survey.joinNames(parkedNodes)
                + " yet, because of the marker of a volume snapshot. "
                + (hasParkedCoordinator || survey.hasCoordinatorState()
                        ? "If no volume was restored, run `shardfence recover --resume-history`, which exits 75 while the"
                                + " coordinators have no quorum, and then this command again"
                        : "The coordinators are lost too, so stop those servers, delete `volume-snapshot` from their data"
                                + " directories, start them, and run this command again"));
    }

    private void sendOrders(List<GroupPlan> plans) {
        long nowMs = env.scheduler().getNowMs();
        for (GroupPlan plan : plans) {
            if (plan.repeatsVoters() && nowMs < nextReplacementMsByGroup.getOrDefault(plan.group(), nowMs)) {
                continue;
            } else if (plan.selectAction() == GroupPlan.Action.REPLACE_VOTERS) {
                nextReplacementMsByGroup.put(plan.group(), nowMs + REPLACEMENT_INTERVAL_MS);
            }
            plan.createOrders(env.random().nextLong() | 1)
                    .forEach((receiver, order) -> node.sendMessage(
                            receiver, LostNodesMessage.newBuilder().setOrder(order)));
        }
        endRound(Groups.formatName(plans.get(0).group())
                + (plans.size() == 1 ? " has" : " and " + (plans.size() - 1) + " other groups have")
                + " no leader yet");
    }

    /** The topology does not show that such a shard will never report, if a server with an empty or damaged replica of it still runs. */
    private void sendAbandonedShards(SurveyResult survey, List<GroupPlan> plans) {
        LostNodesMessage.Builder message = LostNodesMessage.newBuilder();
        message.getAbandonedShardsBuilder().addAllShards(listShardsWithoutSurvivor(plans));
        if (message.getAbandonedShards().getShardsCount() > 0) {
            Topologies.listCoordinators(survey.topology()).stream()
                    .filter(survey::hasAnswered)
                    .forEach(coordinator -> node.sendMessage(coordinator, message));
        }
    }

    private static List<Integer> listShardsWithoutSurvivor(List<GroupPlan> plans) {
        return plans.stream()
                .filter(plan -> plan.isAffected()
                        && plan.selectAction() == GroupPlan.Action.IMPOSSIBLE
                        && plan.group() != Groups.COORDINATOR)
                .map(GroupPlan::group)
                .toList();
    }

    private void logLostNodes() {
        if (record == null) {
            Command.Builder command = Command.newBuilder().setId(commandId).setCaller(request.getCaller());
            command.getLostNodesBuilder()
                    .addAllNodes(request.getNodesList())
                    .addAllGroupsAtRisk(lossesByGroup.values().stream()
                            .filter(loss -> loss.getDataLoss() != DataLoss.DATA_LOSS_NONE)
                            .map(LostGroup::getGroup)
                            .limit(MAX_AUDITED_GROUP_COUNT)
                            .toList());
            record = command.build();
        }
        admin.sendRequest(AdminRequest.newBuilder().setCommand(record).build(), reply -> {
            Outcome outcome = Outcomes.getOutcome(reply);
            checkRollback(
                    outcome.getStatus() == OutcomeStatus.OUTCOME_STATUS_OK
                            ? "some nodes do not know yet which nodes are lost"
                            : "the coordinators have not logged the lost nodes: " + outcome.getReason());
        });
    }

    /** Coordinators that went on from a lagging survivor notice their rollback only when a shard or server reports a lost decision. */
    private void checkRollback(String waitReason) {
        admin.sendRequest(
                AdminRequest.newBuilder()
                        .setStatus(StatusQuery.getDefaultInstance())
                        .build(),
                reply -> {
                    isFenceImpossible |= reply.getStatus().getRolledBack();
                    endRound(waitReason);
                });
    }

    private void finishRequest(List<GroupPlan> plans) {
        List<String> problems = new ArrayList<>();
        if (isFenceImpossible) {
            problems.add(
                    "the coordinators have lost their log or a part of it, so the recovery is incomplete; keep the lost nodes"
                            + " stopped, run `shardfence recover --coordinators`, and then this command again");
        }
        List<String> lostShards = listShardsWithoutSurvivor(plans).stream()
                .map(Groups::formatName)
                .toList();
        if (!lostShards.isEmpty()) {
            problems.add(
                    "no replica of " + String.join(", ", lostShards)
                            + " survives, so `salvage` every shard into a new cluster, and import the lost ranges from a backup");
        }
        LostNodesReply.Builder reply = createReply().setFinished(true);
        plans.forEach(plan -> reply.addAllIncompleteRanges(plan.listIncompleteRanges()));
        listener.onReply((problems.isEmpty() ? reply : reply.setProblem(String.join("; ", problems))).build());
    }

    private void endRound(String waitReason) {
        if (env.scheduler().getNowMs() < deadlineMs || !hasActed) {
            startRound();
        } else {
            listener.onReply(createReply().setProblem(waitReason).build());
        }
    }

    private LostNodesReply.Builder createReply() {
        return LostNodesReply.newBuilder().addAllGroups(lossesByGroup.values());
    }
}
