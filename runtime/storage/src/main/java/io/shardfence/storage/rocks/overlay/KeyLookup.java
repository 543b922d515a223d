package io.shardfence.storage.rocks.overlay;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.database.StoreThreads;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the overlay held for a key: its latest write, if any, and the later ingestions, which may replace it. */
@SuppressWarnings("ArrayRecordComponent")
public record KeyLookup(byte[] key, @Nullable Write write, List<Ingestion> laterIngestions) {
    /** Returns whether the database has the current value, so that the {@link RowCache} may stand in for it. */
    public boolean isCacheable() {
        return write == null
                && (laterIngestions.isEmpty()
                        || laterIngestions.stream().noneMatch(ingestion -> ingestion.mayChange(key)));
    }

    public boolean mayBlock() {
        return !laterIngestions.isEmpty()
                && laterIngestions.stream().anyMatch(ingestion -> ingestion.mayBlock(KeyRange.createClosed(key, key)));
    }

    /** Returns whether {@link #getOverlayValue} is current. If not, the database is. */
    public boolean awaitIsInOverlay(StoreThreads threads) {
        boolean ingested = false;
        for (Ingestion ingestion : laterIngestions) {
            ingested |= ingestion.awaitIfOverlapping(KeyRange.createClosed(key, key), threads);
        }
        return write != null && !ingested;
    }

    public byte @Nullable [] getOverlayValue() {
        return write instanceof Write.Point point ? point.value() : null;
    }
}
