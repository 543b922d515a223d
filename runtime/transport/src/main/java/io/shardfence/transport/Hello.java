package io.shardfence.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardfence.protocol.env.Lane;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.List;

/** The first frame in each direction of a connection. A client's node id is 0. */
record Hello(int version, String clusterId, Lane lane, int sourceId, int targetId) {
    static final int VERSION = 7;
    static final int MAX_BYTES = 256;

    private static final int MAGIC = 0x53464e43; // "SFNC"
    private static final int FIXED_BYTES = 20;
    private static final List<Lane> LANES = List.of(Lane.CONTROL, Lane.DATA, Lane.BULK, Lane.TABLE);

    Hello(String clusterId, Lane lane, int sourceId, int targetId) {
        this(VERSION, clusterId, lane, sourceId, targetId);
    }

    Hello withVersion(int otherVersion) {
        return new Hello(otherVersion, clusterId, lane, sourceId, targetId);
    }

    byte[] encode() {
        byte[] clusterIdBytes = clusterId.getBytes(US_ASCII);
        return ByteBuffer.allocate(FIXED_BYTES + clusterIdBytes.length)
                .putInt(MAGIC)
                .putInt(version)
                .putInt(LANES.indexOf(lane))
                .putInt(sourceId)
                .putInt(targetId)
                .put(clusterIdBytes)
                .array();
    }

    static Hello decode(byte[] frame) throws ProtocolException {
        ByteBuffer buffer = ByteBuffer.wrap(frame);
        if (frame.length < FIXED_BYTES || buffer.getInt() != MAGIC) {
            throw new ProtocolException("it does not speak the Shardfence peer protocol");
        }
        int version = buffer.getInt();
        int laneCode = buffer.getInt();
        int sourceId = buffer.getInt();
        int targetId = buffer.getInt();
        if (laneCode < 0 || laneCode >= LANES.size() || sourceId < 0 || targetId < 0) {
            throw new ProtocolException(
                    "its handshake is malformed: lane " + laneCode + ", source " + sourceId + ", target " + targetId);
        }
        String clusterId = new String(frame, FIXED_BYTES, buffer.remaining(), US_ASCII);
        return new Hello(version, clusterId.replaceAll("\\P{Graph}", "?"), LANES.get(laneCode), sourceId, targetId);
    }
}
