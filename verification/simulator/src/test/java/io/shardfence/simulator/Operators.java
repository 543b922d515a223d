package io.shardfence.simulator;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.simulator.cluster.SimulatedClient;

/** Sends each request from a new process, as the CLI does, so that it is bound to no history. Nothing is recorded for the checker. */
final class Operators {
    private static final long ATTEMPT_TIMEOUT_MS = 10_000;

    private Operators() {}

    /** Repeats {@code command} from new processes, because it may itself change the history. */
    static Outcome runCommand(Simulation simulation, Command command, long timeoutMs) {
        long deadlineMs = simulation.getScheduler().getNowMs() + timeoutMs;
        AdminRequest request = AdminRequest.newBuilder()
                .setCommand(command.toBuilder().setInvocation(deadlineMs))
                .build();
        Outcome outcome;
        do {
            outcome = Outcomes.getOutcome(sendRequest(simulation, request, ATTEMPT_TIMEOUT_MS));
        } while (outcome.getStatus() == OutcomeStatus.OUTCOME_STATUS_RETRYABLE
                && simulation.getScheduler().getNowMs() < deadlineMs);
        return outcome;
    }

    static AdminReply sendRequest(Simulation simulation, AdminRequest request, long timeoutMs) {
        SimulatedClient client = simulation.getCluster().startClient();
        AdminReply reply =
                simulation.awaitResult(callback -> client.client().sendAdminRequest(request, timeoutMs, callback));
        client.process().crash();
        return reply;
    }
}
