package io.shardfence.api.backup;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.routing.SnapshotSink.Header;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** The layout of a snapshot file, which docs/reference/formats.md describes. All integers are big-endian. */
final class SnapshotFormat {
    static final ByteBuffer MAGIC =
            ByteBuffer.wrap("SFSNAPSH".getBytes(StandardCharsets.US_ASCII)).asReadOnlyBuffer();
    static final int VERSION = 2;

    /** Releases up to 0.6.2 wrote it. Its header names no history and no time of a stop. */
    static final int FIRST_VERSION = 1;

    static final int PREAMBLE_BYTES = MAGIC.remaining() + Integer.BYTES;

    static final byte HEADER_BLOCK = 'H';
    static final byte ROWS_BLOCK = 'R';
    static final byte TRAILER_BLOCK = 'T';
    /** The type and the payload length. The checksum follows the payload. */
    static final int BLOCK_PREFIX_BYTES = Byte.BYTES + Integer.BYTES;

    static final int MAX_HEADER_BYTES = 128 << 20;
    static final int MAX_ROWS_BYTES = 2 << 20;
    static final int ROW_PREFIX_BYTES = Short.BYTES + Integer.BYTES;

    static final String FILE_SUFFIX = ".snapshot";
    static final String PARTIAL_SUFFIX = ".partial";

    private SnapshotFormat() {}

    static byte[] encodeHeader(Header header) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream output = new DataOutputStream(bytes);
        output.writeUTF(header.clusterId());
        output.writeInt(header.shard());
        output.writeInt(header.shardCount());
        output.writeInt(header.chunkCount());
        output.writeLong(header.mapVersion());
        output.writeLong(header.timeUs());
        output.writeInt(header.stopIds().size());
        for (String stopId : header.stopIds()) {
            output.writeUTF(stopId);
        }
        output.writeInt(header.chunks().size());
        for (ChunkRange range : header.chunks()) {
            output.writeInt(range.getStart());
            output.writeInt(range.getEnd());
        }
        output.writeLong(header.restoreVersion());
        output.writeLong(header.historyId());
        for (long stopTimeUs : header.stopTimesUs()) {
            output.writeLong(stopTimeUs);
        }
        return bytes.toByteArray();
    }

    static Header decodeHeader(ByteBuffer payload, int version) throws IOException {
        DataInputStream input =
                new DataInputStream(new ByteArrayInputStream(payload.array(), payload.arrayOffset(), payload.limit()));
        String clusterId = input.readUTF();
        int shard = input.readInt();
        int shardCount = input.readInt();
        int chunkCount = input.readInt();
        long mapVersion = input.readLong();
        long timeUs = input.readLong();
        List<String> stopIds = new ArrayList<>();
        for (int count = input.readInt(); count > 0; count--) {
            stopIds.add(input.readUTF());
        }
        List<ChunkRange> chunks = new ArrayList<>();
        for (int count = input.readInt(); count > 0; count--) {
            chunks.add(ChunkSpace.createRange(input.readInt(), input.readInt()));
        }
        long restoreVersion = input.available() > 0 ? input.readLong() : 0;
        long historyId = version == FIRST_VERSION ? 0 : input.readLong();
        List<Long> stopTimesUs = new ArrayList<>();
        while (stopTimesUs.size() < stopIds.size()) {
            stopTimesUs.add(version == FIRST_VERSION ? 0 : input.readLong());
        }
        return new Header(
                clusterId,
                shard,
                shardCount,
                chunkCount,
                stopIds,
                mapVersion,
                timeUs,
                chunks,
                restoreVersion,
                historyId,
                stopTimesUs);
    }
}
