package io.shardfence.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardfence.protocol.env.Lane;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.List;

/** The first frame in each direction of a connection. A client's node id is 0. Only two nodes exchange {@code process}, {@code creationId} and {@code kind}. */
record Hello(
        int version,
        String clusterId,
        Lane lane,
        int sourceId,
        int targetId,
        ProcessId process,
        long creationId,
        Kind kind) {
    static final int VERSION = 7;
    static final int MAX_BYTES = 256;

    private static final int MAGIC = 0x53464e43; // "SFNC"
    private static final int FIXED_BYTES = 20;
    private static final List<Lane> LANES = List.of(Lane.CONTROL, Lane.DATA, Lane.BULK, Lane.TABLE);

    private static final int NODE_FIELD_BYTES = 21;

    /** The position is the code on the wire. */
    private static final List<Kind> KINDS = List.of(Kind.NORMAL, Kind.PROBE, Kind.RETRY, Kind.DUPLICATE);

    /** Messages follow only {@link #NORMAL}. See {@link ProcessArbiter}. */
    enum Kind {
        NORMAL,
        /** Asks which process listens at an address, or answers that. */
        PROBE,
        /** A reply: another process is connected as the same node, and keeps that role for now. */
        RETRY,
        /** A reply: another process answers at the node's listed address, so the receiver must exit. */
        DUPLICATE
    }

    Hello(String clusterId, Lane lane, int sourceId, int targetId) {
        this(VERSION, clusterId, lane, sourceId, targetId, ProcessId.NONE, 0, Kind.NORMAL);
    }

    Hello withVersion(int otherVersion) {
        return new Hello(otherVersion, clusterId, lane, sourceId, targetId, process, creationId, kind);
    }

    Hello withKind(Kind otherKind) {
        return new Hello(version, clusterId, lane, sourceId, targetId, process, creationId, otherKind);
    }

    byte[] encode() {
        byte[] clusterIdBytes = clusterId.getBytes(US_ASCII);
        boolean hasNodeFields = hasNodeFields(version, sourceId, targetId);
        ByteBuffer buffer = ByteBuffer.allocate(
                        FIXED_BYTES + (hasNodeFields ? NODE_FIELD_BYTES : 0) + clusterIdBytes.length)
                .putInt(MAGIC)
                .putInt(version)
                .putInt(LANES.indexOf(lane))
                .putInt(sourceId)
                .putInt(targetId);
        if (hasNodeFields) {
            buffer.putLong(process.startId())
                    .putInt(process.addressHash())
                    .putLong(creationId)
                    .put((byte) KINDS.indexOf(kind));
        }
        return buffer.put(clusterIdBytes).array();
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
        ProcessId process = ProcessId.NONE;
        long creationId = 0;
        int kindCode = 0;
        if (hasNodeFields(version, sourceId, targetId)) {
            if (buffer.remaining() < NODE_FIELD_BYTES) {
                throw new ProtocolException("its handshake is malformed: " + frame.length + " bytes");
            }
            process = new ProcessId(buffer.getLong(), buffer.getInt());
            creationId = buffer.getLong();
            kindCode = Byte.toUnsignedInt(buffer.get());
            if (kindCode >= KINDS.size()) {
                throw new ProtocolException("its handshake is malformed: kind " + kindCode);
            }
        }
        String clusterId = new String(frame, buffer.position(), buffer.remaining(), US_ASCII);
        return new Hello(
                version,
                clusterId.replaceAll("\\P{Graph}", "?"),
                LANES.get(laneCode),
                sourceId,
                targetId,
                process,
                creationId,
                KINDS.get(kindCode));
    }

    private static boolean hasNodeFields(int version, int sourceId, int targetId) {
        return version == VERSION && sourceId > 0 && targetId > 0;
    }
}
