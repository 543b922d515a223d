package io.shardfence.api.salvage;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.salvage.Salvage.ReplicaReader;
import io.shardfence.protocol.wire.MapReply;
import io.shardfence.protocol.wire.OwnedChunk;
import io.shardfence.protocol.wire.PositionRange;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.SalvagePage;
import io.shardfence.protocol.wire.SalvageRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Lists the positions that a shard owns, as ascending ranges with inclusive ends. */
public final class OwnedRanges {
    private static final int CHUNKS_PER_PAGE = 10_000;

    private OwnedRanges() {}

    /** The caller must check that the map version is the same before and after. */
    public static List<PositionRange> readFromMap(AdminClient admin, int shard) {
        List<PositionRange> ranges = new ArrayList<>();
        MapReply page = MapReply.getDefaultInstance();
        do {
            page = admin.getMap(page.getNext(), CHUNKS_PER_PAGE);
            for (OwnedChunk chunk : page.getChunksList()) {
                if (chunk.getOwner() == shard) {
                    Salvage.addRange(ranges, chunk.getStart(), chunk.getEnd());
                }
            }
        } while (page.hasNext());
        return ranges;
    }

    /** The result lacks the effect of each commit that {@code replica} has not applied. */
    public static List<PositionRange> readFromReplica(ReplicaReader replica) {
        List<PositionRange> ranges = new ArrayList<>();
        visitExtents(replica, extent -> Salvage.addRange(ranges, extent.getFirstPosition(), extent.getLastPosition()));
        return ranges;
    }

    /** Passes one page of each extent that {@code replica} owns to {@code visitor}, in ascending order. */
    static void visitExtents(ReplicaReader replica, Consumer<SalvagePage> visitor) {
        RowCursor cursor = RowCursor.getDefaultInstance();
        while (cursor != null) {
            SalvagePage extent = replica.readPage(
                            SalvageRows.newBuilder().setFrom(cursor).build())
                    .join()
                    .getSalvage();
            if (!extent.hasFirstPosition()) {
                break;
            }
            visitor.accept(extent);
            cursor = Salvage.findCursorAfter(extent.getLastPosition());
        }
    }
}
