package io.shardfence.transfer;

import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.TableFiles;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.TransferMessage;

/** The services that all transfers of a node share. */
record TransferContext(Environment env, TableFiles files, Pacer pacer) {
    long getNowMs() {
        return env.scheduler().getNowMs();
    }

    void send(int peer, TransferMessage.Builder message) {
        env.network()
                .send(
                        peer,
                        message.hasDelayBudgetMs() ? Lane.CONTROL : Lane.TABLE,
                        Envelope.newBuilder().setTransfer(message).build());
    }

    void hitProbe(TransferProbe probe) {
        env.tracer().hitProbe(probe);
    }
}
