package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The LOAD and REPLACE operations, with which releases up to 0.6.2 restored. Their log entries must still apply. For routing and deduplication each is a write to its first key. */
final class BulkLoad {
    private BulkLoad() {}

    private record Insertion(Extent extent, RowAddress address, ByteString value, int checksum) {}

    /** Changes nothing unless it returns OK. */
    static ResultCode insertRows(ShardState state, Operation load) {
        List<Row> rows = decodeRows(load.getValue());
        if (rows.isEmpty() || !rows.get(0).getKey().equals(load.getKey())) {
            return ResultCode.RESULT_CODE_INVALID;
        }
        List<Insertion> insertions = new ArrayList<>(rows.size());
        RowAddress previous = null;
        for (Row row : rows) {
            RowAddress address = RowAddress.locate(row.getKey(), state.getSpace());
            if (row.getKey().size() > Limits.MAX_KEY_BYTES || (previous != null && !isAscending(previous, address))) {
                return ResultCode.RESULT_CODE_INVALID;
            }
            Extent extent = state.ownership.findOwnedExtent(address.chunk());
            if (extent == null || state.copies.findByChunk(address.chunk()) != null) {
                return ResultCode.RESULT_CODE_NO_MATCH;
            }
            int checksum =
                    row.hasChecksum() ? row.getChecksum() : RowChecksums.computeChecksum(row.getKey(), row.getValue());
            insertions.add(new Insertion(extent, address, row.getValue(), checksum));
            previous = address;
        }
        if (load.getKind() == OperationKind.OPERATION_KIND_LOAD
                && insertions.stream()
                        .anyMatch(insertion ->
                                state.rows.hasRow(insertion.extent().storageId(), insertion.address()))) {
            return ResultCode.RESULT_CODE_NO_MATCH;
        }
        for (Insertion insertion : insertions) {
            state.addByteCount(state.rows.writeRow(
                    insertion.extent().storageId(),
                    insertion.address(),
                    state.getRowFormat().encodeValue(insertion.value(), insertion.checksum())));
            state.env.tracer().onRowChange(state.shard, insertion.address().chunk());
        }
        return ResultCode.RESULT_CODE_OK;
    }

    /** Returns no rows if {@code bytes} is malformed. */
    static List<Row> decodeRows(ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        try {
            return RowList.parseFrom(input).getRowsList();
        } catch (IOException e) {
            return List.of();
        }
    }

    private static boolean isAscending(RowAddress first, RowAddress second) {
        return RowAddress.isAscending(first.position(), first.key(), second.position(), second.key());
    }
}
