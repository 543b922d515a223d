package io.shardfence.api.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.AuditRecord;
import io.shardfence.protocol.wire.AuditReply;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HistoryCheckTest {
    private final List<AuditRecord> records = new ArrayList<>();
    private final List<String> notices = new ArrayList<>();
    private long creationId = 7;
    /** Of the server that answers a query which needs no leader, or 0 if a coordinator answers first. */
    private long serverCreationId;

    private boolean hasLeader = true;
    private long timeUs;

    @Test
    void lossOfTheLatestAuditRecordFailsAtEveryLength() throws InterruptedException {
        for (int recordCount = 1; recordCount <= 70; recordCount++) {
            appendRecord();
            HistoryCheck check = beginCheck();
            check.requireSameHistory(notices::add);
            records.remove(recordCount - 1);
            assertThatThrownBy(() -> check.requireSameHistory(notices::add)).hasMessageContaining("from volumes");
            appendRecord();
            assertThatThrownBy(() -> check.requireSameHistory(notices::add)).hasMessageContaining("from volumes");
        }
        assertThat(notices).isEmpty();
    }

    @Test
    void laterCommandsAndOutcomesPassInAClusterWithoutACreationId() throws InterruptedException {
        creationId = 0;
        HistoryCheck emptyCheck = beginCheck();
        appendRecord();
        HistoryCheck check = beginCheck();
        records.set(
                0,
                records.get(0).toBuilder()
                        .setOutcome(Outcomes.createRetryable("draining"))
                        .build());
        appendRecord();

        emptyCheck.requireSameHistory(notices::add);
        check.requireSameHistory(notices::add);
        assertThat(notices).isEmpty();
    }

    @Test
    void absentLeaderCausesAWarningAndDoesNotHideARecreation() throws InterruptedException {
        appendRecord();
        HistoryCheck earlierCheck = beginCheck();
        hasLeader = false;
        HistoryCheck laterCheck = beginCheck();
        earlierCheck.requireSameHistory(notices::add);
        laterCheck.requireSameHistory(notices::add);
        assertThat(notices).hasSize(2);

        creationId++;
        assertThatThrownBy(() -> laterCheck.requireSameHistory(notices::add)).hasMessageContaining("created again");
    }

    @Test
    void serverOfAFormerCreationNeitherCausesNorHidesAFailure() throws InterruptedException {
        HistoryCheck check = beginCheck();
        serverCreationId = creationId - 1;
        check.requireSameHistory(notices::add);
        assertThat(notices).isEmpty();

        serverCreationId = creationId++;
        assertThatThrownBy(() -> check.requireSameHistory(notices::add)).hasMessageContaining("created again");
    }

    /** The command begins under the hold of the snapshots, so they have the audit record that it remembers. */
    @Test
    void restoreOfVolumesFromAfterTheStartOfTheCommandFails() throws InterruptedException {
        appendRecord();
        HistoryCheck check = beginCheck();
        List<AuditRecord> snapshotRecords = List.copyOf(records);
        appendRecord();
        HistoryCheck checkAfterRelease = beginCheck();
        records.retainAll(snapshotRecords);
        assertThatThrownBy(() -> checkAfterRelease.requireSameHistory(notices::add))
                .hasMessageContaining("from volumes");

        Throwable failure = catchThrowable(() -> check.requireSameHistory(notices::add));

        assertThat(notices).isEmpty();
        KnownBugs.expectFailure("outlive-1", () -> assertThat(failure).isNotNull());
    }

    private HistoryCheck beginCheck() throws InterruptedException {
        return HistoryCheck.beginCheck(
                (request, timeout) ->
                        CompletableFuture.completedFuture(answerRequest(request).build()),
                Duration.ofMinutes(1));
    }

    private void appendRecord() {
        records.add(AuditRecord.newBuilder()
                .setCommand(Command.newBuilder().setId("command-" + records.size()))
                .setTimeUs(++timeUs)
                .build());
    }

    private AdminReply.Builder answerRequest(AdminRequest request) {
        boolean isLinearizable = request.getTopology().getLinearizable();
        if (request.hasTopology() && (hasLeader || !isLinearizable)) {
            long id = isLinearizable || serverCreationId == 0 ? creationId : serverCreationId;
            return AdminReply.newBuilder()
                    .setTopology(Topology.newBuilder().setVersion(1).setHistoryId(id));
        } else if (!hasLeader) {
            return AdminReply.newBuilder().setError(Outcomes.createRetryable("no leader"));
        }
        int index = Integer.parseInt(request.getAudit().getCursor());
        AuditReply.Builder page = AuditReply.newBuilder();
        if (index < records.size()) {
            page.addCommands(records.get(index));
        }
        if (index + 1 < records.size()) {
            page.setNext(String.valueOf(index + 1));
        }
        return AdminReply.newBuilder().setAudit(page);
    }
}
