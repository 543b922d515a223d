package io.shardfence.coordinator.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.FakePort;
import io.shardfence.fakes.FakeProcess;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.fakes.MessageCost;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.ChunkSizes;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.protocol.wire.ShardReport;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Handling an input takes 1 ms, so the third one of a burst is queued. */
class ServerInboxTest implements ServerInbox.Handler {
    private static final int SERVER_COUNT = 100;
    private static final int LATE_SERVER = SERVER_COUNT + 1;

    private final FakeScheduler scheduler = new FakeScheduler(1);
    private final FakeProcess process = scheduler.createProcess();
    private final FakePort port = new FakeNetwork(scheduler).connect(1_000, process);
    private final ServerInbox inbox = new ServerInbox(process, this);
    private final List<Object> events = new ArrayList<>();

    ServerInboxTest() {
        process.setMessageCost(new MessageCost(1_000, 0));
        IntStream.rangeClosed(1, SERVER_COUNT)
                .forEach(server -> inbox.submitHeartbeat(server, createHeartbeat(0), false));
    }

    @Test
    void timerRunsBeforeTheBacklogEnds() {
        process.schedule(0, () -> events.add("timer"));

        scheduler.runFor(1_000);

        assertThat(events).hasSize(SERVER_COUNT + 1);
        assertThat(events.indexOf("timer")).isLessThan(10);
        assertThat(inbox.hasBacklog()).isFalse();
    }

    @Test
    void queuedHeartbeatIsReplacedByItsSuccessor() {
        inbox.submitHeartbeat(LATE_SERVER, createHeartbeat(1), false);
        inbox.submitHeartbeat(LATE_SERVER, createHeartbeat(2), false);

        scheduler.runFor(1_000);

        assertThat(events).hasSize(SERVER_COUNT + 1).endsWith(createHeartbeat(2));
    }

    @Test
    void queuedHeartbeatDoesNotUndoALaterDisconnection() {
        inbox.submitHeartbeat(LATE_SERVER, createHeartbeat(1), false);
        inbox.submitDisconnection(LATE_SERVER);

        scheduler.runFor(1_000);

        assertThat(events).doesNotContain(createHeartbeat(1)).endsWith("disconnection");
    }

    @Test
    void answerToADirectiveOvertakesTheHeartbeatsAndKeepsTheQueuedChunkSizes() {
        ShardReport periodic = ShardReport.newBuilder()
                .setReportNumber(1)
                .setChunkSizes(ChunkSizes.newBuilder().setMaxOtherByteCount(7))
                .setConvergedTopologyVersion(3)
                .setPausedTopologyVersion(0)
                .addConvergedVoters(LATE_SERVER)
                .build();
        inbox.submitReport(LATE_SERVER, periodic);
        inbox.submitReport(
                LATE_SERVER,
                ShardReport.newBuilder().setReportNumber(2).setSequence(5).build());

        scheduler.runFor(1_000);

        assertThat(events).hasSize(SERVER_COUNT + 1);
        assertThat(events.subList(0, 4))
                .contains(periodic.toBuilder().setReportNumber(2).setSequence(5).build());
    }

    @Override
    public void onHeartbeat(int peer, ServerHeartbeat heartbeat, boolean isRelayed) {
        recordEvent(peer, heartbeat);
    }

    @Override
    public void onReport(int peer, ShardReport report) {
        recordEvent(peer, report);
    }

    @Override
    public void onDisconnect(int peer) {
        recordEvent(peer, "disconnection");
    }

    private void recordEvent(int peer, Object event) {
        events.add(event);
        port.send(peer, Lane.CONTROL, Envelope.getDefaultInstance());
    }

    private static ServerHeartbeat createHeartbeat(long topologyVersion) {
        return ServerHeartbeat.newBuilder().setTopologyVersion(topologyVersion).build();
    }
}
