package io.shardfence.simulator.workload;

import io.shardfence.checker.SnapshotObservation;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.Row;
import io.shardfence.recording.Observations;
import io.shardfence.routing.SnapshotSink;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Records a snapshot in the history when it is complete. */
final class RecordingSnapshotSink implements SnapshotSink {
    private final Recorder recorder;
    private final Consumer<Boolean> callback;
    private final long invokeNs;
    private final IntList keys = new IntArrayList();
    private final LongList values = new LongArrayList();
    private @Nullable SnapshotObservation observation;

    RecordingSnapshotSink(Recorder recorder, Consumer<Boolean> callback) {
        this.recorder = recorder;
        this.callback = callback;
        invokeNs = recorder.readClockNs();
    }

    /** The cut precedes this call, so the rows that arrive later must not reflect any later write. */
    @Override
    public void onOpen(Header header) {
        observation = new SnapshotObservation(
                header.shard(),
                header.mapVersion(),
                invokeNs,
                recorder.readClockNs(),
                Observations.toPositionRanges(new ChunkSpace(header.chunkCount()), header.chunks()),
                keys,
                values);
    }

    @Override
    public void onRows(List<Row> rows, Runnable resume) {
        for (Row row : rows) {
            keys.add(KeySpace.decodeKey(row.getKey()));
            values.add(KeySpace.decodeValue(row.getValue()));
        }
        resume.run();
    }

    @Override
    public void onComplete() {
        recorder.getHistory().recordSnapshot(Objects.requireNonNull(observation));
        callback.accept(true);
    }

    @Override
    public void onFailure(Outcome outcome) {
        callback.accept(false);
    }
}
