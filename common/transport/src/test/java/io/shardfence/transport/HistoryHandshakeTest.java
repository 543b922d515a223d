package io.shardfence.transport;

import static io.shardfence.transport.TestPeer.takeEvent;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.config.ClusterFile;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.HistoryStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryHandshakeTest extends PeerFixture {
    private static final Envelope REQUEST = createRequest(1, 10);

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void peerOfAnotherHistoryGetsOnlyTheStatus(int senderId) throws Exception {
        ClusterFile file = createCluster("a", false);
        TestPeer receiver = startPeer(file, 1);
        receiver.setHistory(7, true);
        TestPeer sender = startSender(file, senderId, receiver);
        sender.setHistory(8, false);

        sender.send(1, Lane.DATA, REQUEST);

        HistoryStatus status = takeEvent(sender.historyStatuses);
        assertThat(status.getHistory().getId()).isEqualTo(7);
        assertThat(status.getVerified()).isTrue();
        assertThat(takeEvent(sender.disconnects)).isEqualTo(1);
        assertThat(receiver.runtime.callOnEventLoop(receiver.deliveries::size)).isZero();
    }

    @Test
    void processOfAnotherHistoryNeitherTakesALinkNorEndsAProcess() throws Exception {
        ClusterFile file = createCluster("a", false);
        TestPeer receiver = startPeer(file, 1);
        TestPeer member = startSender(file, 2, receiver);
        TestPeer clone = startSender(file, 2, receiver);
        receiver.setHistory(7, true);
        member.setHistory(7, true);
        clone.setHistory(8, true);
        member.send(1, Lane.DATA, REQUEST);
        takeEvent(receiver.deliveries);

        clone.send(1, Lane.DATA, REQUEST);
        takeEvent(clone.disconnects);
        receiver.send(2, Lane.DATA, REQUEST);

        assertThat(takeEvent(member.deliveries).peer()).isEqualTo(1);
        assertThat(member.disconnects).isEmpty();
        assertThat(member.failures).isEmpty();
        assertThat(clone.failures).isEmpty();
        assertThat(receiver.failures).isEmpty();
    }

    @Test
    void emptyNodesThatJoinDifferentHistoriesDisconnect() throws Exception {
        ClusterFile file = createCluster("a", false);
        TestPeer receiver = startPeer(file, 1);
        TestPeer sender = startSender(file, 2, receiver);
        sender.send(1, Lane.DATA, REQUEST);
        takeEvent(receiver.deliveries);

        sender.setHistory(7, false);
        receiver.setHistory(8, false);

        assertThat(takeEvent(sender.disconnects)).isEqualTo(1);
    }

    @Test
    void verificationIsAnnouncedOnAnOpenConnectionAndAChildHistoryClosesIt() throws Exception {
        ClusterFile file = createCluster("a", false);
        TestPeer node = startPeer(file, 1);
        node.setHistory(7, false);
        TestPeer client = startSender(file, 0, node);
        client.send(1, Lane.DATA, REQUEST);
        assertThat(takeEvent(client.historyStatuses).getVerified()).isFalse();

        node.setHistory(7, true);
        assertThat(takeEvent(client.historyStatuses).getVerified()).isTrue();
        assertThat(client.disconnects).isEmpty();

        node.setHistory(8, false);
        assertThat(takeEvent(client.disconnects)).isEqualTo(1);
    }
}
