package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.env.BulkVisitor;
import io.shardfence.protocol.wire.CutPageRequest;
import io.shardfence.protocol.wire.Row;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Selects, checks and digests the rows of one page of a cut. Replicas with equal rows get equal pages, whichever files they skip. */
final class CutPageScan implements BulkVisitor {
    private final RowFormat format;
    private final CutPageRequest request;
    private final boolean keepsRows;
    private final List<Row> rows = new ArrayList<>();
    private long hash;
    private long selectedByteCount;
    private long scannedByteCount;
    private boolean damaged;

    CutPageScan(RowFormat format, CutPageRequest request, boolean keepsRows) {
        this.format = format;
        this.request = request;
        this.keepsRows = keepsRows;
    }

    @Override
    public boolean visitRow(byte[] key, int keyOffset, ByteBuffer value) {
        int rowBytes = key.length - keyOffset + value.limit();
        scannedByteCount += rowBytes;
        int positionOffset = keyOffset + StoreKeys.ID_PREFIX_BYTES;
        long fingerprint = format.computeFingerprint(key, positionOffset, value);
        if (fingerprint == RowFormat.DAMAGED) {
            // The check comes first, because damage to a row's version could hide a change.
            damaged = true;
            return false;
        } else if (format.decodeVersion(value) < request.getMinVersion()) {
            return true;
        } else if (selectedByteCount >= request.getMaxBytes()) {
            return false;
        }
        hash += RowDigester.hashFingerprint(fingerprint);
        selectedByteCount += rowBytes;
        if (keepsRows) {
            byte[] stored = new byte[value.limit()];
            value.get(0, stored);
            int userKeyOffset = positionOffset + Long.BYTES;
            ByteString userKey = UnsafeByteOperations.unsafeWrap(key, userKeyOffset, key.length - userKeyOffset);
            rows.add(format.decodeUncheckedRow(userKey, stored));
        }
        return true;
    }

    List<Row> getRows() {
        return rows;
    }

    long getHash() {
        return hash;
    }

    long getScannedByteCount() {
        return scannedByteCount;
    }

    boolean hasDamagedRow() {
        return damaged;
    }
}
