package io.shardfence.transport;

import static io.shardfence.transport.TestPeer.takeEvent;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.PieceArrays;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.TablePiece;
import io.shardfence.protocol.wire.TransferMessage;
import io.shardfence.transport.TestPeer.Delivery;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableLaneTest extends PeerFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void piecesArriveIntactInBothDirectionsWhileArraysAreReused(boolean tls) throws Exception {
        ClusterFile file = createCluster("a", tls);
        TestPeer receiver = startPeer(file, 1);
        TestPeer sender = startSender(file, 2, receiver);
        Random random = new Random(1);
        List<Envelope> messages = IntStream.range(0, 40)
                .mapToObj(index -> createPiece(index == 0 ? Limits.MAX_PIECE_BYTES : random.nextInt(100_000), random))
                .toList();
        messages.forEach(message -> sender.send(1, Lane.TABLE, message));
        for (Envelope message : messages) {
            // This sends the pooled array in which the piece arrived.
            receiver.send(2, Lane.TABLE, takeEvent(receiver.deliveries).message());
            Delivery echo = takeEvent(sender.deliveries);
            assertThat(echo.equals(new Delivery(1, message))).isTrue();
            PieceArrays.recycle(echo.message().getTransfer().getPiece().getData());
        }
        sender.close();
        assertThat(takeEvent(receiver.disconnects)).isEqualTo(2);
    }

    @Test
    void pieceIsDeliveredWhileBothLogicThreadsAreBusy() throws Exception {
        ClusterFile file = createCluster("a", true);
        TestPeer receiver = startPeer(file, 1);
        TestPeer sender = startSender(file, 2, receiver);
        Envelope piece = createPiece(Limits.MAX_PIECE_BYTES, new Random(1));

        // The logic thread accepts the connection.
        sender.send(1, Lane.TABLE, piece);
        takeEvent(receiver.deliveries);

        Delivery delivery = sender.runtime.callOnEventLoop(() -> receiver.runtime.callOnEventLoop(() -> {
            sender.send(1, Lane.TABLE, piece);
            try {
                return takeEvent(receiver.deliveries);
            } catch (InterruptedException e) {
                throw new AssertionError(e);
            }
        }));

        assertThat(delivery.equals(new Delivery(2, piece))).isTrue();
    }

    @Test
    void clientMayNotUseTheLane() throws Exception {
        ClusterFile file = createCluster("a", false);
        TestPeer receiver = startPeer(file, 1);
        TestPeer client = startSender(file, 0, receiver);
        client.send(1, Lane.TABLE, createRequest(1, 10));

        assertThat(takeEvent(client.disconnects)).isEqualTo(1);
        assertThat(receiver.deliveries).isEmpty();
    }

    private static Envelope createPiece(int byteCount, Random random) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        TablePiece.Builder piece = TablePiece.newBuilder().setData(ByteString.copyFrom(bytes));
        return Envelope.newBuilder()
                .setTransfer(TransferMessage.newBuilder().setPiece(piece))
                .build();
    }
}
