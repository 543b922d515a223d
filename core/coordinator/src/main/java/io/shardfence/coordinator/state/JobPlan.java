package io.shardfence.coordinator.state;

import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.Outcome;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a job would move, or the {@code refusal} that prevents it from beginning. A drain has no transfers. */
public record JobPlan(@Nullable Outcome refusal, ChunkRange chunks, List<Transfer> transfers) {
    /** The chunks that a reshard moves from one shard to another, as pairs of start (inclusive) and end (exclusive). */
    public record Transfer(int donor, int recipient, IntList bounds) {
        public int getChunkCount() {
            int count = 0;
            for (int index = 0; index < bounds.size(); index += 2) {
                count += bounds.getInt(index + 1) - bounds.getInt(index);
            }
            return count;
        }
    }

    static JobPlan createRefusal(Outcome refusal) {
        return new JobPlan(refusal, ChunkRange.getDefaultInstance(), List.of());
    }
}
