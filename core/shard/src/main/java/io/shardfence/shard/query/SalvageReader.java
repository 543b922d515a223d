package io.shardfence.shard.query;

import static io.shardfence.shard.context.QueryReplies.createReply;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.PositionSet;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.SalvagePage;
import io.shardfence.protocol.wire.SalvageRows;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.shard.state.Extent;
import io.shardfence.shard.state.RowPage;
import io.shardfence.shard.state.RowSnapshot;
import io.shardfence.shard.state.ShardState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Reads the rows that one replica still has, up to its next damaged block. They may be older than the shard's. */
record SalvageReader(QueryContext server, ShardState state, long appliedIndex, boolean isReplayingLog) {
    void readPage(SalvageRows request, Consumer<ShardQueryReply.Builder> respond) {
        SalvagePage.Builder salvage = SalvagePage.newBuilder()
                .setAppliedIndex(appliedIndex)
                .setReplayingLog(isReplayingLog)
                .setMapVersion(state.getMapVersion())
                .setAppliedEntry(state.getHistory().getCurrentEntry())
                .setLacksExpectedEntry(
                        request.hasExpectedEntry() && !state.getHistory().containsEntry(request.getExpectedEntry()));
        List<Extent> extents = listExtents(request);
        if (extents.isEmpty()) {
            respond.accept(createReply(ResultCode.RESULT_CODE_OK).setSalvage(salvage));
            return;
        }
        salvage.setFirstPosition(
                        state.getSpace().getFirstPosition(extents.get(0).start()))
                .setLastPosition(state.getSpace().getLastPosition(extents.get(0).end() - 1))
                .setExtentMapVersion(extents.get(0).mapVersion());
        salvage.addAllIncompletePositions(collectIncompletePositions()
                .retainAll(PositionSet.createRange(salvage.getFirstPosition(), salvage.getLastPosition()))
                .bounds());
        int maxBytes =
                Math.max(1, Math.min(request.getMaxBytes(), server.rules().getMaxPageBytes()));
        RowSnapshot snapshot = state.openSnapshot(extents.subList(0, 1));
        server.replies().getReadScheduler().beginStoreRead();
        Consumer<RowPage> onPage = page -> {
            snapshot.close();
            server.replies().getReadScheduler().endStoreRead(maxBytes);
            respond.accept(
                    QueryHandler.createPageReply(page.rows(), page.next()).setSalvage(salvage));
        };
        snapshot.readIntactRows(request.getFrom(), maxBytes, onPage, rows -> {
            salvage.setDamaged(rows.isEmpty());
            onPage.accept(new RowPage(rows, rows.isEmpty() ? null : getCursorAfter(rows.get(rows.size() - 1))));
        });
    }

    /** Includes those that the donors of prepared copies have sent, because a page may consist of staged rows. */
    private PositionSet collectIncompletePositions() {
        List<PositionSet> sets = new ArrayList<>();
        sets.add(state.getIncompleteRanges()
                .getPositions(server.env().scheduler().getWallTimeUs()));
        state.getCopies().getAll().forEach(copy -> sets.add(copy.getPreparedIncompletePositions()));
        return PositionSet.createUnion(sets);
    }

    private List<Extent> listExtents(SalvageRows request) {
        int firstChunk = state.getSpace().getChunk(request.getFrom().getPosition());
        List<Extent> extents = new ArrayList<>(state.getOwnership().getOwnedExtents(firstChunk, Integer.MAX_VALUE));
        if (request.getIncludesStagedRows()) {
            extents.addAll(state.listStagedExtents(firstChunk));
            extents.sort(Comparator.comparingInt(Extent::start));
        }
        return extents;
    }

    private static RowCursor getCursorAfter(Row row) {
        return RowCursor.newBuilder()
                .setPosition(Positions.hashKey(row.getKey()))
                .setKey(row.getKey().concat(ByteString.copyFrom(new byte[1])))
                .build();
    }
}
