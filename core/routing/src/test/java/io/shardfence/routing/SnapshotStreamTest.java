package io.shardfence.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ShardQuery;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.routing.ScriptedCluster.Sent;
import io.shardfence.routing.SnapshotSink.Header;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SnapshotStreamTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final List<String> events = new ArrayList<>();
    private long statusTimeUs;
    private long headerTimeUs;

    @BeforeEach
    void startStream() {
        cluster.client.streamSnapshot(0, ScriptedCluster.TIMEOUT_MS, new SnapshotSink() {
            @Override
            public void onOpen(Header header) {
                events.add("open " + header.stopIds());
                headerTimeUs = header.timeUs();
            }

            @Override
            public void onRows(List<Row> rows, Runnable resume) {
                events.add("rows " + rows.size());
                resume.run();
            }

            @Override
            public void onComplete() {
                events.add("complete");
            }

            @Override
            public void onFailure(Outcome outcome) {
                events.add(outcome.getStatus().name());
            }
        });
    }

    @Test
    void pagesComeFromTheNodeThatMadeTheCut() {
        sendStatus(createHold("a", true), createHold("b", true));
        cluster.sendQueryReply(
                cluster.takeNext(cluster.queries),
                ShardQueryReply.newBuilder()
                        .setCode(ResultCode.RESULT_CODE_NOT_LEADER)
                        .setLeaderNode(6));
        answerQuery(ShardQueryReply.newBuilder().setSnapshotId(42));
        sendStatus(createHold("b", true));
        RowCursor next = RowCursor.newBuilder().setPosition(5).build();
        answerQuery(
                ShardQueryReply.newBuilder().addRows(Row.getDefaultInstance()).setNext(next));
        Sent<ShardQuery> lastRead = answerQuery(ShardQueryReply.newBuilder());

        assertThat(lastRead.node()).isEqualTo(6);
        assertThat(lastRead.message().getReadSnapshot().getPageIndex()).isEqualTo(1);
        assertThat(events).containsExactly("open [b]", "rows 1", "rows 0", "complete");
        assertThat(cluster.takeNext(cluster.queries).message().getReadSnapshot().getPageIndex())
                .isEqualTo(2);
        assertThat(cluster.takeNext(cluster.queries)
                        .message()
                        .getCloseSnapshot()
                        .getSnapshotId())
                .isEqualTo(42);
    }

    @Test
    void pipelinedPagesAreDeliveredInOrder() {
        openStream();
        answerQuery(createPage(1));
        Sent<ShardQuery> secondRead = cluster.takeNext(cluster.queries);
        answerQuery(createPage(3));
        assertThat(events).containsExactly("open [a]", "rows 1");

        cluster.sendQueryReply(secondRead, createPage(2));

        assertThat(events).containsExactly("open [a]", "rows 1", "rows 2", "rows 3");
    }

    @Test
    void requestsInFlightGrowToTheLimitAndFailTheStreamOnce() {
        openStream();
        for (int pageIndex = 0; pageIndex < 3 * PagePipeline.MAX_WINDOW_SIZE; pageIndex++) {
            answerQuery(createPage(1));
        }
        assertThat(cluster.queries).hasSize(PagePipeline.MAX_WINDOW_SIZE);
        events.clear();

        cluster.client.onDisconnect(cluster.takeNext(cluster.queries).node());

        assertThat(events).containsExactly("OUTCOME_STATUS_RETRYABLE");
    }

    @Test
    void snapshotOf256PagesTakesTwentyRoundTrips() {
        openStream();
        int roundTripCount = 0;
        for (int pageCount = 0; pageCount < 256; roundTripCount++) {
            for (int pending = Math.max(1, cluster.queries.size()); pending > 0; pending--, pageCount++) {
                answerQuery(createPage(1));
            }
        }

        assertThat(roundTripCount).isEqualTo(20);
    }

    @Test
    void concurrentStreamsShareStatusReadsThatBeginAfterTheirCalls() {
        for (int count = 1; count < 1_000; count++) {
            startStream();
        }

        sendStatus();
        assertThat(events).hasSize(1);
        sendStatus();
        assertThat(events).hasSize(1_000);
        assertThat(cluster.adminRequests).isEmpty();
    }

    @Test
    void stopThatIsStillDrainingIsRejected() {
        sendStatus(createHold("a", false));

        assertThat(events).containsExactly("OUTCOME_STATUS_REJECTED");
        assertThat(cluster.queries).isEmpty();
    }

    @Test
    void failoverBeforeOrAfterTheCutWaitsForTheWitnessShards() {
        sendStatus(createUnwitnessedHold("a"));
        assertThat(cluster.queries).isEmpty();
        cluster.scheduler.runFor(SnapshotStream.WITNESS_POLL_INTERVAL_MS);
        sendStatus(createHold("a", true));
        answerQuery(ShardQueryReply.newBuilder());
        sendStatus(createUnwitnessedHold("a"));
        assertThat(events).isEmpty();
        cluster.scheduler.runFor(SnapshotStream.WITNESS_POLL_INTERVAL_MS);
        sendStatus(createHold("a", true));

        assertThat(events).containsExactly("open [a]");
    }

    @Test
    void stopThatStaysUnwitnessedIsRetryable() {
        for (long timeMs = 0; timeMs <= ScriptedCluster.TIMEOUT_MS; timeMs += SnapshotStream.WITNESS_POLL_INTERVAL_MS) {
            assertThat(events).isEmpty();
            sendStatus(createUnwitnessedHold("a"));
            cluster.scheduler.runFor(SnapshotStream.WITNESS_POLL_INTERVAL_MS);
        }

        assertThat(events).containsExactly("OUTCOME_STATUS_RETRYABLE");
        assertThat(cluster.queries).isEmpty();
    }

    @Test
    void differentStopAfterTheCutIsRejected() {
        sendStatus(createHold("a", true));
        answerQuery(ShardQueryReply.newBuilder());
        sendStatus(createHold("b", true));

        assertThat(events).containsExactly("OUTCOME_STATUS_REJECTED");
    }

    @Test
    void losingTheNodeFailsTheStreamAsRetryable() {
        sendStatus(createHold("a", true));
        answerQuery(ShardQueryReply.newBuilder());
        sendStatus(createHold("a", true));
        cluster.client.onDisconnect(cluster.takeNext(cluster.queries).node());

        assertThat(events).containsExactly("open [a]", "OUTCOME_STATUS_RETRYABLE");
    }

    @Test
    void restoreDuringTheCutIsRejected() {
        sendStatus(createHold("a", true));
        answerQuery(ShardQueryReply.newBuilder());
        StatusReply.Builder status = StatusReply.newBuilder().setShardCount(2).addHolds(createHold("a", true));
        status.getRestoreBuilder().setVersion(3);

        cluster.sendAdminReply(
                cluster.takeNext(cluster.adminRequests), AdminReply.newBuilder().setStatus(status));

        assertThat(events).containsExactly("OUTCOME_STATUS_REJECTED");
    }

    @Test
    void timeOfTheHeaderPrecedesTheCut() {
        openStream();

        assertThat(headerTimeUs).isEqualTo(1);
    }

    private void openStream() {
        sendStatus(createHold("a", true));
        answerQuery(ShardQueryReply.newBuilder());
        sendStatus(createHold("a", true));
    }

    private static ShardQueryReply.Builder createPage(int rowCount) {
        return ShardQueryReply.newBuilder()
                .setCode(ResultCode.RESULT_CODE_OK)
                .addAllRows(Collections.nCopies(rowCount, Row.getDefaultInstance()))
                .setNext(RowCursor.getDefaultInstance());
    }

    private static Hold createHold(String stopId, boolean acknowledged) {
        return Hold.newBuilder().setStopId(stopId).setAcknowledged(acknowledged).build();
    }

    private static Hold createUnwitnessedHold(String stopId) {
        return Hold.newBuilder().setStopId(stopId).setAwaitsWitnesses(true).build();
    }

    private void sendStatus(Hold... holds) {
        StatusReply.Builder status = StatusReply.newBuilder()
                .setShardCount(2)
                .setTimeUs(++statusTimeUs)
                .addAllHolds(List.of(holds));
        cluster.sendAdminReply(
                cluster.takeNext(cluster.adminRequests), AdminReply.newBuilder().setStatus(status));
    }

    private Sent<ShardQuery> answerQuery(ShardQueryReply.Builder reply) {
        reply.setChunkCount(ScriptedCluster.CHUNK_COUNT);
        Sent<ShardQuery> sent = cluster.takeNext(cluster.queries);
        cluster.sendQueryReply(sent, reply.setCode(ResultCode.RESULT_CODE_OK));
        return sent;
    }
}
