package io.shardfence.fakes;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.env.Endpoint;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FakeNetworkTest implements Endpoint {
    private static final List<Long> ALL_IDS = LongStream.range(0, 100).boxed().toList();

    private final FakeScheduler scheduler = new FakeScheduler(1);
    private final FakeNetwork network = new FakeNetwork(scheduler);
    private final FakePort sender = network.connect(1, scheduler.createProcess());
    private final FakePort receiver = network.connect(2, scheduler.createProcess());
    private final List<Long> receivedIds = new ArrayList<>();
    private final List<Integer> disconnectedPeers = new ArrayList<>();

    FakeNetworkTest() {
        receiver.addEndpoint(this);
    }

    @Override
    public void onMessage(int peer, Envelope message) {
        receivedIds.add(message.getAdminRequest().getRequestId());
    }

    @Override
    public void onDisconnect(int peer) {
        disconnectedPeers.add(peer);
    }

    @Test
    void pausedProcessGetsItsMessagesInOrderAfterResume() {
        receiver.getProcess().pause();
        sendMessages();
        assertThat(receivedIds).isEmpty();

        receiver.getProcess().resume();
        scheduler.runFor(1);

        assertThat(receivedIds).isEqualTo(ALL_IDS);
    }

    @Test
    void degradedLinkLosesDuplicatesAndReorders() {
        network.setDefaultProfile(
                LinkProfile.LAN.withLoss(0.2).withDuplication(0.2).withReordering(0.2, 10_000));
        sendMessages();

        List<Long> distinctIds = receivedIds.stream().distinct().toList();
        assertThat(distinctIds).hasSizeLessThan(ALL_IDS.size()).hasSizeLessThan(receivedIds.size());
        assertThat(distinctIds).isNotEqualTo(distinctIds.stream().sorted().toList());
    }

    @Test
    void backlogOutlastsItsBandwidthCapUntilFlushed() {
        network.setProfile(
                1, 2, LinkProfile.LAN.withDelayUs(1_000_000, 2_000_000).withBytesPerSecond(5));
        sendMessages();
        network.clearProfile(1, 2);
        sendMessages();
        scheduler.runFor(10_000);
        assertThat(receivedIds).isNotEmpty().hasSizeLessThan(ALL_IDS.size());
        List<Long> expectedIds = new ArrayList<>(ALL_IDS);
        expectedIds.addAll(ALL_IDS);

        network.flushBacklogs();

        scheduler.runFor(2_000);
        assertThat(receivedIds).isEqualTo(expectedIds);
        scheduler.runFor(1_000_000);
        assertThat(receivedIds).as("after the original arrival times").isEqualTo(expectedIds);
    }

    @Test
    void blockAffectsOneDirection() {
        network.blockLink(2, 1);
        sendMessages();
        network.blockLink(1, 2);
        sendMessages();

        assertThat(receivedIds).isEqualTo(ALL_IDS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyACrashWithPowerClosesConnections(boolean losesPower) {
        sendMessages();
        if (losesPower) {
            sender.getProcess().powerOff();
        } else {
            sender.getProcess().crash();
        }
        scheduler.runFor(10);

        assertThat(disconnectedPeers).isEqualTo(losesPower ? List.of() : List.of(1));
    }

    private void sendMessages() {
        ALL_IDS.forEach(id -> sender.send(
                2,
                Lane.CONTROL,
                Envelope.newBuilder()
                        .setAdminRequest(AdminRequest.newBuilder().setRequestId(id))
                        .build()));
        scheduler.runFor(100);
    }
}
