package io.shardfence.shard.state;

import io.shardfence.shard.state.RecentChanges.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the changed rows that a copy has read with the records of their last changes, which were derived from the log. So a
 * row that this replica has lost, or has in an older version, is not sent as a delete or as current.
 */
final class ChangedRowCheck {
    private final ShardState state;
    private final Copy copy;
    private final List<byte[]> suspectKeys = new ArrayList<>();
    private final List<Change> suspectChanges = new ArrayList<>();
    private boolean damaged;

    ChangedRowCheck(ShardState state, Copy copy) {
        this.state = state;
        this.copy = copy;
    }

    /** {@code value} was read after {@code change} was applied, and is null if there was no row. */
    void addRow(Change change, RowAddress row, byte @Nullable [] value) {
        damaged |= value != null && !state.getRowFormat().isIntact(StoreKeys.encodeRow(0, row), value);
        Integer checksum = change.checksum();
        if (checksum != null && checksum != ChangedKeys.computeChecksum(row, value)) {
            suspectKeys.add(ChangedKeys.encodeKey(copy, row));
            suspectChanges.add(change);
        }
    }

    /** A later change explains a difference, and a later batch sends and checks that change. The callback may run within the call. */
    void verifyRows(Consumer<Boolean> onIntact) {
        if (damaged || suspectKeys.isEmpty()) {
            onIntact.accept(!damaged);
        } else {
            state.store.read(
                    suspectKeys,
                    Long.MAX_VALUE,
                    records -> onIntact.accept(IntStream.range(0, records.size())
                            .allMatch(index -> isSuperseded(index, records.get(index)))));
        }
    }

    private boolean isSuperseded(int index, byte @Nullable [] record) {
        return record != null
                && ChangedKeys.decodeChange(suspectKeys.get(index), record).index()
                        > suspectChanges.get(index).index();
    }
}
