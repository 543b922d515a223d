package io.shardfence.simulator;

import com.google.protobuf.Message;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.RecoveryAdvice;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.LostGroup;
import io.shardfence.protocol.wire.LostNodesReply;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RecoverCoordinatorsRequest;
import io.shardfence.protocol.wire.StatusQuery;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An operator who knows only which machines are lost, and otherwise runs what the last message names. */
final class AdvisedOperator {
    private static final int MAX_STEP_COUNT = 24;
    private static final long TIMEOUT_MS = 30_000;

    /** Of several steps in one message, the operator takes the first in this order. */
    enum Step {
        DELETE_MARKERS("delete `volume-snapshot`"),
        ACCEPT_CONTRADICTIONS("--coordinators --accept-data-loss"),
        RESUME_HISTORY("recover --resume-history"),
        RECOVER_COORDINATORS("recover --coordinators"),
        RECOVER_LOST_NODES("recover --lost-nodes"),
        TRUST_DISKS("recover --trust-disks"),
        READ_STATUS("");

        private final String advice;

        Step(String advice) {
            this.advice = advice;
        }
    }

    final List<LostGroup> verdicts = new ArrayList<>();
    final List<String> transcript = new ArrayList<>();
    boolean hasAcceptedContradictions;

    private final LostNodesScript script;
    private final List<SimulatedNode> lostNodes;
    private int commandCount;

    /** The last {@code recover --lost-nodes} has not exited 0, so its message has asked for a repetition. */
    private boolean mustRepeatLostNodes;

    AdvisedOperator(LostNodesScript script, List<SimulatedNode> lostNodes) {
        this.script = script;
        this.lostNodes = lostNodes;
    }

    /** Returns the last status, which advises nothing and has no unavailable shard. */
    StatusReply followAdvice() {
        Step step = Step.READ_STATUS;
        for (int count = 0; count < MAX_STEP_COUNT; count++) {
            if (step != Step.READ_STATUS) {
                Step previous = step;
                step = selectStep(runStep(step), previous);
                if (step == Step.READ_STATUS && previous != Step.RECOVER_LOST_NODES && mustRepeatLostNodes) {
                    step = Step.RECOVER_LOST_NODES;
                }
                continue;
            }
            script.simulation.getScheduler().runFor(10_000);
            AdminReply reply = script.runRequest(AdminRequest.newBuilder().setStatus(StatusQuery.getDefaultInstance()));
            step = selectStep(record(step, describeStatus(reply)), Step.READ_STATUS);
            if (step == Step.READ_STATUS
                    && reply.hasStatus()
                    && reply.getStatus().getUnavailableShardCount() == 0) {
                return reply.getStatus();
            }
        }
        throw new AssertionError("the advice has not ended the outage after " + MAX_STEP_COUNT + " steps");
    }

    /** Returns the message of the step, which is empty after exit code 0. */
    String runStep(Step step) {
        return record(step, script.simulation.<String>awaitResult(callback -> startStep(step, callback)));
    }

    /** {@code callback} gets no message if the node that runs the request fails. */
    void startStep(Step step, Consumer<String> callback) {
        switch (step) {
            case DELETE_MARKERS -> {
                List<SimulatedNode> parkedNodes =
                        listRunningNodes().filter(SimulatedNode::isParked).toList();
                NodeFaults.powerOff(parkedNodes);
                parkedNodes.forEach(node -> node.getDisk().setMarker(null));
                script.restartNodes(parkedNodes);
                callback.accept("");
            }
            case ACCEPT_CONTRADICTIONS, RECOVER_COORDINATORS -> {
                hasAcceptedContradictions |= step == Step.ACCEPT_CONTRADICTIONS;
                sendRequest(
                        AdminRequest.newBuilder()
                                .setRecoverCoordinators(RecoverCoordinatorsRequest.newBuilder()
                                        .setAcceptDataLoss(step == Step.ACCEPT_CONTRADICTIONS)),
                        callback);
            }
            case RESUME_HISTORY ->
                sendRequest(
                        AdminRequest.newBuilder().setCommand(Commands.createHistoryResume("resume-" + ++commandCount)),
                        callback);
            case RECOVER_LOST_NODES -> recoverLostNodes(callback);
            case TRUST_DISKS -> {
                listRunningNodes()
                        .filter(node -> !node.isParked())
                        .forEach(node -> node.getProcess().defer(node.getRaftHost()::trustDisks));
                callback.accept("");
            }
            case READ_STATUS -> callback.accept("");
        }
    }

    /** As the command does, it takes the node with the latest topology, and runs a dry run first. */
    private void recoverLostNodes(Consumer<String> callback) {
        SimulatedNode runner = listRunningNodes()
                .filter(node -> node.getHistory().getId() != 0)
                .max(Comparator.comparingLong(node -> node.getTopology().getVersion()))
                .orElseThrow();
        mustRepeatLostNodes = true;
        script.sendRequest(runner, lostNodes, true, plan -> {
            if (plan instanceof Outcome) {
                callback.accept(recordResult(plan));
            } else {
                recordResult(plan);
                script.sendRequest(runner, lostNodes, false, result -> callback.accept(recordResult(result)));
            }
        });
    }

    private String recordResult(Message result) {
        if (!(result instanceof LostNodesReply reply)) {
            return ((Outcome) result).getReason();
        }
        verdicts.addAll(reply.getGroupsList());
        mustRepeatLostNodes = !reply.getFinished() || reply.hasProblem();
        return reply.getFinished() ? reply.getProblem() : reply.getProblem() + ". Run `recover --lost-nodes` again";
    }

    private void sendRequest(AdminRequest.Builder request, Consumer<String> callback) {
        script.cluster.startClient().client().sendAdminRequest(request.build(), TIMEOUT_MS, reply -> {
            Outcome outcome = Outcomes.getOutcome(reply);
            callback.accept(outcome.getStatus() == OutcomeStatus.OUTCOME_STATUS_OK ? "" : outcome.getReason());
        });
    }

    /** Without a leader, the command asks each coordinator what it waits for, and notices a missing majority. */
    private String describeStatus(AdminReply reply) {
        if (reply.hasStatus()) {
            StatusReply status = reply.getStatus();
            return String.join(" ", status.getIdleReason(), String.join(" ", status.getWarningsList()))
                    + Stream.concat(
                                    status.getProblemsList().stream().map(problem -> problem.getReason()),
                                    status.getWaitingGroupsList().stream().map(group -> group.getRemedy()))
                            .distinct()
                            .collect(Collectors.joining("; ", " ", ""));
        }
        RecoveryAdvice advice = new RecoveryAdvice(String::valueOf, node -> false);
        List<SimulatedNode> coordinators =
                listRunningNodes().filter(SimulatedNode::isCoordinator).toList();
        return reply.getError().getReason()
                + coordinators.stream()
                        .filter(SimulatedNode::isParked)
                        .map(node ->
                                " " + advice.describeParkedNode(node.getId()).getRemedy())
                        .collect(Collectors.joining())
                + (coordinators.size() < 2 ? " " + RecoveryAdvice.formatLostNodesCommand(List.of("NAME")) : "");
    }

    /** A message that names the command which has printed it, beside another one, asks for the other one first. */
    private Step selectStep(String message, Step previous) {
        return Stream.of(Step.values())
                .filter(step -> step != Step.READ_STATUS && message.contains(step.advice))
                .filter(step -> step != Step.RECOVER_LOST_NODES || !lostNodes.isEmpty())
                .filter(step ->
                        step != Step.DELETE_MARKERS || listRunningNodes().anyMatch(SimulatedNode::isParked))
                .min(Comparator.comparing(step -> step == previous))
                .orElse(Step.READ_STATUS);
    }

    private String record(Step step, String message) {
        transcript.add(script.simulation.getScheduler().getNowMs() + " ms, " + step + ": " + message);
        return message;
    }

    private Stream<SimulatedNode> listRunningNodes() {
        return script.cluster.getAllNodes().stream().filter(SimulatedNode::isRunning);
    }
}
