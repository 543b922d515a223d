package io.shardfence.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.PieceRequest;
import io.shardfence.protocol.wire.TablePiece;
import org.junit.jupiter.api.Test;

class PeerWindowTest {
    @Test
    void delayShrinksTheWindowUnlessWaitsForAProcessorExplainIt() {
        int initialPieceBytes = new PeerWindow().getPieceBytes();

        assertThat(receiveLatePieces(0).getPieceBytes()).isLessThan(initialPieceBytes);
        assertThat(receiveLatePieces(17_000).getPieceBytes()).isGreaterThanOrEqualTo(initialPieceBytes);
    }

    private static PeerWindow receiveLatePieces(long schedulingDelayUs) {
        PeerWindow window = new PeerWindow();
        window.recordRoundTrip(2_000, 0);
        for (long sendTimeUs = 0; sendTimeUs < 1_000_000; sendTimeUs += 10_000) {
            TablePiece piece = TablePiece.newBuilder()
                    .setRequest(PieceRequest.newBuilder().setSendTimeUs(sendTimeUs))
                    .build();
            window.onPiece(piece, 5_000, schedulingDelayUs, sendTimeUs + 30_000);
        }
        return window;
    }
}
