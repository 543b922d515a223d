package io.shardfence.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BackupOperationLogTest {
    private static final Response SUCCESS = Response.createJson(200, Map.of());

    private final Map<String, Command> recordedCommands = new HashMap<>();
    private final CompletableFuture<Response> commandResult = new CompletableFuture<>();
    private final FakeNode oldNode = new FakeNode(1);
    private final FakeNode newNode = new FakeNode(2);
    private List<Integer> memberIds = List.of(1, 2);
    private long nowMs;
    private boolean refusesTopology;

    @Test
    void staleTopologyDoesNotEndTheOperationOfANewNode() {
        CompletableFuture<Integer> status = newNode.requestImport();

        assertThat(oldNode.requestImport()).isCompletedWithValue(503);
        commandResult.complete(SUCCESS);

        assertThat(status).isCompletedWithValue(200);
        assertThat(oldNode.requestImport()).isCompletedWithValue(200);
        assertThat(oldNode.savedCommands).isEmpty();
        assertThat(newNode.savedCommands).isEmpty();
    }

    @Test
    void removedNodeAnswersWithTheRecordedResponse() {
        CompletableFuture<Integer> status = newNode.requestImport();
        assertThat(newNode.log.checkOwnMembership()).isCompletedWithValue(true);
        memberIds = List.of(1);

        assertThat(newNode.log.checkOwnMembership()).isCompletedWithValue(false);
        assertThat(oldNode.requestImport()).isCompletedWithValue(503);
        nowMs += BackupLease.DURATION.plus(BackupLease.EXIT_TIMEOUT).toMillis();
        assertThat(oldNode.requestImport()).isCompletedWithValue(503);
        nowMs = BackupLease.REMOVAL_DELAY.toMillis();
        assertThat(oldNode.requestImport()).isCompletedWithValue(409);
        commandResult.complete(SUCCESS);

        assertThat(status).isCompletedWithValue(409);
    }

    @Test
    void refusedTopologyQueryNeitherRenewsALeaseNorEndsTheOperationOfAnotherNode() {
        assertThat(newNode.requestImport()).isNotDone();
        refusesTopology = true;

        assertThat(newNode.log.checkOwnMembership()).isCompletedWithValue(false);
        assertThat(oldNode.requestImport()).isCompletedWithValue(503);
        nowMs = BackupLease.REMOVAL_DELAY.toMillis();
        assertThat(oldNode.requestImport()).isCompletedWithValue(503);
    }

    @Test
    void restartBeforeTheReplyToTheBeginEndsTheOperation() {
        newNode.dropsReplies = true;
        assertThat(newNode.requestImport()).isNotDone();
        assertThat(oldNode.requestImport()).isCompletedWithValue(503);

        newNode.restartProcess();

        assertThat(oldNode.requestImport()).isCompletedWithValue(409);
        assertThat(newNode.savedCommands).isEmpty();
    }

    @Test
    void restartOfAPolledNodeDoesNotEndTheOperationOfAnother() {
        CompletableFuture<Integer> status = newNode.requestImport();
        oldNode.dropsReplies = true;
        assertThat(oldNode.requestImport()).isNotDone();

        oldNode.restartProcess();
        commandResult.complete(SUCCESS);

        assertThat(status).isCompletedWithValue(200);
    }

    @Test
    void savedResponseIsRecordedAfterARestart() {
        assertThat(newNode.requestImport()).isNotDone();
        newNode.dropsRequests = true;
        commandResult.complete(SUCCESS);

        newNode.restartProcess();

        assertThat(oldNode.requestImport()).isCompletedWithValue(200);
    }

    private AdminReply createReply(AdminRequest request) {
        AdminReply.Builder reply = AdminReply.newBuilder();
        if (request.hasTopology() && refusesTopology) {
            return reply.setError(Outcomes.createRejected("refused")).build();
        } else if (request.hasTopology()) {
            for (int id : request.getTopology().getLinearizable() ? memberIds : List.of(1)) {
                reply.getTopologyBuilder().addNodesBuilder().setId(id);
            }
            return reply.build();
        }
        Command command = request.getCommand();
        Command recorded = request.hasCommand()
                ? recordedCommands.computeIfAbsent(command.getId(), id -> command)
                : recordedCommands.get(request.getOutcome().getId());
        if (recorded == null) {
            return reply.setError(Outcomes.createNotFound("unknown id")).build();
        }
        Outcome.Builder outcome = Outcomes.createOk();
        if (recorded.hasBeginBackupOperation()) {
            outcome.setNodeId(recorded.getBeginBackupOperation().getNodeId());
        } else if (request.hasCommand() && !command.equals(recorded)) {
            outcome.setStatus(OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT);
        } else {
            outcome.setBackupOperationResponse(recorded.getEndBackupOperation());
        }
        reply.getCommandBuilder().setOutcome(outcome).setReplayed(command.getInvocation() != recorded.getInvocation());
        return reply.build();
    }

    private final class FakeNode implements CommandOutbox {
        private final int id;
        private final Map<String, Command> savedCommands = new LinkedHashMap<>();
        private BackupOperationLog log;
        private boolean dropsRequests;
        private boolean dropsReplies;

        FakeNode(int id) {
            this.id = id;
            restartProcess();
        }

        private void restartProcess() {
            dropsRequests = false;
            dropsReplies = false;
            log = new BackupOperationLog(id, Runnable::run, () -> nowMs, this, List.copyOf(savedCommands.values()));
        }

        CompletableFuture<Integer> requestImport() {
            return log.runOnce(
                            BackupOperationLog.describeOperation("id", "/v1/import", Map.of()),
                            "caller",
                            () -> commandResult)
                    .thenApply(Response::status);
        }

        @Override
        public CompletableFuture<Void> saveCommand(Command command) {
            savedCommands.put(command.getId(), command);
            return completedFuture(null);
        }

        @Override
        public void deleteCommand(Command command) {
            savedCommands.remove(command.getId());
        }

        @Override
        public CompletableFuture<AdminReply> sendUntilAnswered(AdminRequest request) {
            if (dropsRequests) {
                return new CompletableFuture<>();
            }
            AdminReply reply = createReply(request);
            return dropsReplies ? new CompletableFuture<>() : completedFuture(reply);
        }
    }
}
