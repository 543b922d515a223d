package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.context.AdminCall;
import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.context.QueryTask;
import io.shardfence.coordinator.context.StopProgress;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.CommandActions;
import io.shardfence.coordinator.volume.SnapshotWindowDriver;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.AuditRecord;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.Outcome;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Passes a recorded command through the waits of a retry, without a log entry. An outcome query therefore gets the reply of a retry,
 * and a stop finishes although its caller has timed out.
 */
final class RecordedCommands {
    /** Shards that work end a wait in a few round trips. A query must not wait for the others until its timeout. */
    private static final long MAX_QUERY_WAIT_MS = 500;

    private final LeaderContext context;
    private final Proposer proposer;
    private final CommandHandler commands;
    private final SnapshotWindowDriver windows;
    private final StopProgress stops;

    /** By stop id, one for each hold whose stop this leader has found unfinished. */
    private final Map<String, ReplayCall> stopCalls = new LinkedHashMap<>();

    private boolean isProposing;
    private boolean closed;

    private final class ReplayCall implements AdminCall {
        private final AdminRequest request;
        private final Consumer<AdminReply.Builder> callback;
        private final long arrivalMs = context.getNowMs();
        private boolean isAnswered;

        ReplayCall(Command command, Consumer<AdminReply.Builder> callback) {
            request = AdminRequest.newBuilder().setCommand(command).build();
            this.callback = callback;
        }

        @Override
        public AdminRequest getRequest() {
            return request;
        }

        @Override
        public long getArrivalMs() {
            return arrivalMs;
        }

        @Override
        public boolean isAnswered() {
            return isAnswered || closed;
        }

        @Override
        public void answerInSteps(QueryTask task) {
            throw new IllegalStateException("command " + request.getCommand().getId() + " is not a query");
        }

        @Override
        public void reply(AdminReply.Builder reply) {
            if (!isAnswered()) {
                isAnswered = true;
                callback.accept(reply);
            }
        }
    }

    RecordedCommands(
            LeaderContext context,
            Proposer proposer,
            CommandHandler commands,
            SnapshotWindowDriver windows,
            StopProgress stops) {
        this.context = context;
        this.proposer = proposer;
        this.commands = commands;
        this.windows = windows;
        this.stops = stops;
    }

    /** A quorum must have confirmed the leadership since {@code query} arrived. */
    void answerOutcomeQuery(AdminCall query) {
        String id = query.getRequest().getOutcome().getId();
        AuditRecord record = context.state().findCommand(id);
        if (record == null) {
            Optional<CommandReply> operation = context.state().operationIds.findReply(id);
            if (operation.isPresent()) {
                query.reply(AdminReply.newBuilder().setCommand(operation.get()));
                return;
            }
            query.reply(AdminReply.newBuilder()
                    .setError(
                            context.state().isRolledBack()
                                    ? Outcomes.createRetryable(ClusterState.ROLLBACK_REASON)
                                    : Outcomes.createNotFound("no command with id " + id + " is recorded")));
            return;
        }
        ReplayCall call = replayCommand(record, query::reply);
        if (!call.isAnswered()) {
            int timeoutMs = query.getRequest().getTimeoutMs();
            long waitMs = timeoutMs == 0 ? MAX_QUERY_WAIT_MS : Math.min(MAX_QUERY_WAIT_MS, timeoutMs / 2);
            context.env().scheduler().schedule(waitMs, () -> expireCall(call));
        }
    }

    void onTick() {
        for (String stopId : List.copyOf(stopCalls.keySet())) {
            if (!context.state().holds.hasHold(stopId)) {
                expireCall(Objects.requireNonNull(stopCalls.remove(stopId)));
            }
        }
        List<String> finishedStopIds = new ArrayList<>();
        for (Hold hold : context.state().getHolds()) {
            String stopId = hold.getStopId();
            if (hold.hasJob()
                    || !hold.getAcknowledged()
                    || context.state().holds.isFinished(stopId)) {
                continue;
            }
            if (stops.findWait(hold).isEmpty()) {
                finishedStopIds.add(stopId);
            } else if (!stopCalls.containsKey(stopId)) {
                AuditRecord record = context.state().findCommand(stopId);
                if (record != null) {
                    stopCalls.put(stopId, replayCommand(record, reply -> {}));
                }
            }
        }
        if (!finishedStopIds.isEmpty()
                && !isProposing
                && Topologies.getClusterVersion(context.state().getTopology()) >= VersionRange.VERSION_9) {
            isProposing = true;
            proposer.submitAction(
                    CoordinatorAction.newBuilder().setRecordTime(true).addAllFinishedStopIds(finishedStopIds),
                    result -> isProposing = false);
        }
    }

    void close() {
        closed = true;
    }

    private ReplayCall replayCommand(AuditRecord record, Consumer<AdminReply.Builder> callback) {
        ReplayCall call = new ReplayCall(record.getCommand(), callback);
        commands.replayCall(windows.wrapCall(call), record);
        return call;
    }

    private void expireCall(ReplayCall call) {
        if (call.isAnswered()) {
            return;
        }
        Outcome wait = windows.abandonCall(call);
        if (wait == null) {
            wait = Objects.requireNonNull(commands.abandonCall(windows.wrapCall(call)));
        }
        call.reply(AdminReply.newBuilder()
                .setCommand(
                        CommandActions.createUnrecordedReply(call.getRequest().getCommand(), wait)));
    }
}
