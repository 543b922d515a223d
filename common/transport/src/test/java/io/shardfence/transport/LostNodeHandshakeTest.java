package io.shardfence.transport;

import static io.shardfence.transport.TestPeer.takeEvent;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.config.ClusterFile;
import io.shardfence.protocol.Verification;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.wire.ClusterHistory;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.HistoryStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 2 is lost, and connects to the survivor, node 1. The lost node's side of the handshake is that of release 0.7.0. */
class LostNodeHandshakeTest extends PeerFixture {
    private static final Envelope REQUEST = createRequest(1, 10);
    private static final long PARENT_ID = 7;
    private static final long CHILD_ID = 8;

    private TestPeer survivor;
    private TestPeer lostNode;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeOfTheParentHistoryGetsTheNotice(boolean usesTls) throws Exception {
        startPeers(usesTls);
        setChildHistory(survivor);

        checkNotice(1);
    }

    @Test
    void nodeOfAnEarlierReleaseGetsTheNoticeAfterTheFinalization() throws Exception {
        startPeers(false);
        survivor.setVersions(8, 9, 9);
        lostNode.setVersions(8, 8, 8);

        checkNotice(1);
    }

    @Test
    void nodeThatDialsThePredecessorAtTheSurvivorsAddressGetsTheNotice() throws Exception {
        startPeers(false);
        lostNode.setAddress(3, TestPeer.HOST, survivor.getPort());

        checkNotice(3);
    }

    @Test
    void nodeThatARestoreHasBroughtBackGetsNoNotice() throws Exception {
        startPeers(false);
        setChildHistory(lostNode);

        lostNode.send(1, Lane.CONTROL, REQUEST);

        assertThat(takeEvent(lostNode.historyStatuses).getHistory().getId()).isEqualTo(PARENT_ID);
        takeEvent(lostNode.disconnects);
        assertThat(lostNode.deliveries).isEmpty();
    }

    private void startPeers(boolean usesTls) {
        ClusterFile file = createCluster("a", usesTls);
        survivor = startPeer(file, 1);
        lostNode = startSender(file, 2, survivor);
        survivor.setHistory(PARENT_ID, true);
        lostNode.setHistory(PARENT_ID, true);
        survivor.runtime.callOnEventLoop(() -> {
            getNetwork(survivor).setLostNodes(List.of(2));
            return true;
        });
    }

    private void checkNotice(int dialedId) throws InterruptedException {
        lostNode.send(dialedId, Lane.CONTROL, REQUEST);

        assertThat(takeEvent(lostNode.deliveries)).isEqualTo(new TestPeer.Delivery(dialedId, Verification.LOST_NOTICE));
        assertThat(lostNode.historyStatuses).noneMatch(HistoryStatus::getVerified);
        assertThat(survivor.deliveries).isEmpty();
    }

    private static void setChildHistory(TestPeer peer) {
        HistoryStatus status = HistoryStatus.newBuilder()
                .setHistory(ClusterHistory.newBuilder().setId(CHILD_ID).setParentId(PARENT_ID))
                .build();
        peer.runtime.callOnEventLoop(() -> {
            getNetwork(peer).setHistoryStatus(status);
            return true;
        });
    }

    private static Network getNetwork(TestPeer peer) {
        return peer.runtime.getEnvironment().network();
    }
}
