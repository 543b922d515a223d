package io.shardfence.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.state.OperationIds;
import io.shardfence.httpapi.BackupOperation;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The failure of one node becomes an operation's final response only if the operation's job cannot contradict it. */
class BackupJobResponseTest {
    private static final String JOB_ID = "http-nightly";
    private static final Response SUCCESS = Response.createJson(200, Map.of("job", JOB_ID));
    private static final Response MISSING_KEY =
            Response.createError(OutcomeStatus.OUTCOME_STATUS_REJECTED, "the key is missing");

    private final Map<String, Command> recordedCommands = new HashMap<>();
    private final Job.Builder job = Job.newBuilder();

    @Test
    void failureOfOneNodeDoesNotReplaceTheResultOfARunningJob() {
        CompletableFuture<Response> result = new CompletableFuture<>();
        CompletableFuture<Response> firstResponse = sendRequest(1, result);
        beginJob("prune");

        assertThat(pollNode(2, MISSING_KEY).status()).isEqualTo(503);
        assertThat(pollNode(2, BackupResponses.createUnknownOutcome("the password has expired"))
                        .status())
                .isEqualTo(503);
        job.setEndTimeUs(1).getResultBuilder();
        assertThat(pollNode(2, MISSING_KEY).status()).isEqualTo(503);
        result.complete(SUCCESS);

        assertThat(firstResponse.join().status()).isEqualTo(200);
        assertThat(pollNode(2, MISSING_KEY).status()).isEqualTo(200);
    }

    @Test
    void refusalTakesTheIdOfTheJobThatAnotherNodeIsAboutToSubmit() {
        CompletableFuture<Response> result = new CompletableFuture<>();
        CompletableFuture<Response> firstResponse = sendRequest(1, result);

        assertThat(pollNode(2, MISSING_KEY).body()).isEqualTo(MISSING_KEY.body());
        assertThat(recordedCommands).containsKey(JOB_ID);
        result.complete(Response.createError(OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT, "the job's id is used"));

        assertThat(firstResponse.join().body()).isEqualTo(MISSING_KEY.body());
    }

    @Test
    void anyNodeReportsTheFailureOfTheJob() {
        beginJob("prune");
        job.setEndTimeUs(1).setFailure(Outcomes.createRejected("a file is corrupt"));

        Response response = pollNode(2, MISSING_KEY);

        assertThat(response.status()).isEqualTo(409);
        assertThat(new String(response.body(), UTF_8)).contains("a file is corrupt");
    }

    @Test
    void refusalOfAPublishedBackupIsFinal() {
        beginJob("backup");
        job.setEndTimeUs(1).getResultBuilder().getBackupBuilder().setBackup("00000007");
        Response refusal = Response.createError(OutcomeStatus.OUTCOME_STATUS_REJECTED, "cannot find backup 00000007");

        assertThat(pollNode(2, MISSING_KEY).status()).isEqualTo(503);
        assertThat(pollNode(1, refusal).body()).isEqualTo(refusal.body());
        assertThat(pollNode(2, MISSING_KEY).body()).isEqualTo(refusal.body());
    }

    @Test
    void scheduleThatIsSetIsNotRefused() {
        Command.Builder schedule = Command.newBuilder().setId(JOB_ID);
        schedule.getSetBackupScheduleBuilder();
        recordedCommands.put(JOB_ID, schedule.build());

        assertThat(pollNode(2, MISSING_KEY).status()).isEqualTo(200);
    }

    @Test
    void coordinatorsKnowEveryRouteThatBeginsAJob() {
        assertThat(OperationIds.JOB_PATHS)
                .containsExactlyInAnyOrderElementsOf(Stream.of(BackupOperation.values())
                        .filter(operation -> operation.isJob() && operation != BackupOperation.BACKUP_SCHEDULE)
                        .map(operation -> operation.getPath().template())
                        .toList());
    }

    private void beginJob(String kind) {
        Command.Builder begin = Command.newBuilder().setId(JOB_ID);
        begin.getBeginRepositoryJobBuilder();
        recordedCommands.put(JOB_ID, begin.build());
        job.setId(JOB_ID).setKind(kind);
    }

    private Response pollNode(int nodeId, Response commandResult) {
        return sendRequest(nodeId, completedFuture(commandResult)).join();
    }

    private CompletableFuture<Response> sendRequest(int nodeId, CompletableFuture<Response> commandResult) {
        return new BackupOperationLog(nodeId, Runnable::run, () -> 0, new FakeCoordinators(), List.of())
                .runUntilRecorded(
                        BackupOperationLog.describeOperation("nightly", "/v1/backups/prune", Map.of()),
                        "caller",
                        () -> commandResult);
    }

    private final class FakeCoordinators implements CommandOutbox {
        @Override
        public CompletableFuture<Void> saveCommand(Command command) {
            return completedFuture(null);
        }

        @Override
        public void deleteCommand(Command command) {}

        @Override
        public CompletableFuture<AdminReply> sendUntilAnswered(AdminRequest request) {
            AdminReply.Builder reply = AdminReply.newBuilder();
            Command command = request.getCommand();
            Command recorded = request.hasCommand()
                    ? recordedCommands.computeIfAbsent(command.getId(), id -> command)
                    : recordedCommands.get(request.getOutcome().getId());
            if (request.hasJob() && !job.getId().isEmpty()) {
                return completedFuture(reply.setJob(job).build());
            } else if (recorded == null) {
                return completedFuture(
                        reply.setError(Outcomes.createNotFound("unknown id")).build());
            }
            Outcome.Builder outcome = Outcomes.createOk();
            if (command.hasEndBackupOperation() && !command.equals(recorded)) {
                outcome.setStatus(OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT);
            } else if (recorded.hasEndBackupOperation()) {
                outcome.setBackupOperationResponse(recorded.getEndBackupOperation());
            }
            reply.getCommandBuilder().setOutcome(outcome);
            return completedFuture(reply.build());
        }
    }
}
