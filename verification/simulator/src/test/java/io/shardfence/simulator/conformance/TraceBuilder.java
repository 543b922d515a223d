package io.shardfence.simulator.conformance;

import io.shardfence.model.TraceEvent;
import io.shardfence.model.TraceValidator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The events of one trace, and the ids that the coordinator's and the shards' events share. */
final class TraceBuilder {
    final List<TraceEvent> events = new ArrayList<>();
    final IdTable<Long> moves = new IdTable<>(0);
    final IdTable<Long> copies = new IdTable<>(0);
    private long currentTerm;

    /** The model has a bit for each chunk of the highest count that splits can reach. */
    private final int bitCount;

    TraceBuilder(int initialChunkCount) {
        bitCount = initialChunkCount * Integer.highestOneBit(TraceValidator.MAX_CHUNK_COUNT / initialChunkCount);
    }

    /**
     * The model's BeginTerm is Raft's first entry of a term, which no tracer sees. So it is inferred from the first
     * action or directive of that term or a later one.
     */
    void advanceTerm(long term) {
        while (currentTerm < term) {
            addEvent(TraceEvent.Kind.BEGIN_TERM, ++currentTerm);
        }
    }

    long getCurrentTerm() {
        return currentTerm;
    }

    void addEvent(TraceEvent.Kind kind, long... arguments) {
        events.add(new TraceEvent(
                kind, Arrays.stream(arguments).mapToObj(Math::toIntExact).toList()));
    }

    /** Returns the bit set of the chunks from {@code start} (inclusive) to {@code end} (exclusive). */
    int toChunkSet(int start, int end, int chunkCount) {
        return (1 << getFirstBit(end, chunkCount)) - (1 << getFirstBit(start, chunkCount));
    }

    int getFirstBit(int chunk, int chunkCount) {
        return chunk * bitCount / chunkCount;
    }
}
