package io.shardfence.api.data;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.Row;
import io.shardfence.routing.SnapshotSink;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;

/** Lets {@code target} resume a snapshot from any thread, and reports the end of the stream to {@code onEnd}. */
record ForwardingSink(Executor eventLoop, SnapshotSink target, Consumer<Outcome> onEnd) implements SnapshotSink {
    @Override
    public void onOpen(Header header) {
        target.onOpen(header);
    }

    @Override
    public void onRows(List<Row> rows, Runnable resume) {
        target.onRows(rows, () -> {
            try {
                eventLoop.execute(resume);
            } catch (RejectedExecutionException e) {
                // The client is closing, and that fails the stream.
            }
        });
    }

    @Override
    public void onComplete() {
        onEnd.accept(Outcomes.createOk().build());
    }

    @Override
    public void onFailure(Outcome outcome) {
        onEnd.accept(outcome);
    }
}
