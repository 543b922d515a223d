package io.shardfence.simulator.cluster;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.ShardState;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Checks that every replica of a recipient activates exactly the rows that the donor had at the freeze. */
final class CopiedRows {
    private final Map<Long, Map<String, ByteString>> frozenRowsByMove = new TreeMap<>();
    /** A script has made the donor's replicas differ, and checks the result itself. */
    private final Set<Long> uncheckedMoves = new TreeSet<>();

    private final Map<Long, Long> commitIndexesByMove = new TreeMap<>();

    /** {@code state} is that of {@code node} after the directive at {@code index}. */
    void onDirective(SimulatedNode node, long index, ShardState state) {
        for (Copy copy : state.getCopies().getAll()) {
            if (copy.isFrozen() && node.hasWrongRows()) {
                uncheckedMoves.add(copy.getMoveId());
            } else if (copy.isFrozen()) {
                frozenRowsByMove.computeIfAbsent(copy.getMoveId(), unused -> readRows(state, copy));
            } else if (!copy.isOutgoing()
                    && !uncheckedMoves.contains(copy.getMoveId())
                    && copy.getState() == CopyState.COPY_STATE_APPLIED
                    && commitIndexesByMove.computeIfAbsent(copy.getMoveId(), unused -> index) == index) {
                Map<String, ByteString> expected = frozenRowsByMove.get(copy.getMoveId());
                Map<String, ByteString> actual = readRows(state, copy);
                if (!actual.equals(expected)) {
                    throw new Violation(
                            "ExactCopy",
                            node + " activated " + actual + " in move " + copy.getMoveId() + ", whose donor froze "
                                    + expected);
                }
            }
        }
    }

    private static Map<String, ByteString> readRows(ShardState state, Copy copy) {
        Map<String, ByteString> rows = new TreeMap<>();
        for (ChunkRange range : copy.getRanges()) {
            state.scanRowsBlocking(
                    range.getStart(),
                    range.getEnd(),
                    row -> rows.put(row.getKey().toStringUtf8(), row.getValue()));
        }
        return rows;
    }
}
