package io.shardfence.transfer;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.env.TableFiles;
import io.shardfence.protocol.env.TransferThread;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.TransferMessage;

/** The services of the code that runs on a node's transfer thread. */
record TransferContext(TransferThread thread, TableFiles files, Pacer pacer, Detours detours) {
    Scheduler getScheduler() {
        return thread.getEnvironment().scheduler();
    }

    long getNowMs() {
        return getScheduler().getNowMs();
    }

    long getNowUs() {
        return getScheduler().getNowUs();
    }

    void send(int peer, TransferMessage.Builder message) {
        detours.sendMessage(
                thread.getEnvironment().network(),
                peer,
                Lane.TABLE,
                Envelope.newBuilder().setTransfer(message));
    }

    void hitProbe(TransferProbe probe) {
        thread.getEnvironment().tracer().hitProbe(probe);
    }
}
