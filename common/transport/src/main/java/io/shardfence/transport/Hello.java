package io.shardfence.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.InvalidProtocolBufferException;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.HelloFields;
import io.shardfence.protocol.wire.HelloFields.Kind;
import io.shardfence.protocol.wire.HistoryStatus;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.List;

/** The first frame in each direction of a connection. A client's node id is 0. */
record Hello(int version, String clusterId, Lane lane, int sourceId, int targetId, HelloFields fields) {
    /** The layout of this frame. A later cluster version leaves it as it is, and announces itself in {@code fields}. */
    static final int VERSION = 8;

    static final int MAX_BYTES = 9 << 10;

    private static final int MAGIC = 0x53464e43; // "SFNC"
    private static final int FIXED_BYTES = 20;
    private static final List<Lane> LANES = List.of(Lane.CONTROL, Lane.DATA, Lane.BULK, Lane.TABLE);

    /** The hello of an earlier version is read only as far as its refusal needs. */
    private static final int FIRST_VERSION_WITH_FIELDS = 8;

    Hello(String clusterId, Lane lane, int sourceId, int targetId) {
        this(VERSION, clusterId, lane, sourceId, targetId, HelloFields.getDefaultInstance());
    }

    ProcessId process() {
        return new ProcessId(fields.getStartId(), fields.getAddressHash(), fields.getHasSoleReplicas());
    }

    Kind kind() {
        return fields.getKind();
    }

    HistoryStatus historyStatus() {
        return fields.getHistoryStatus();
    }

    VersionRange supportedVersions() {
        return new VersionRange(
                VersionRange.decodeVersion(fields.getMinVersion()), VersionRange.decodeVersion(fields.getMaxVersion()));
    }

    Hello withClusterVersions(VersionRange supported, int activeVersion) {
        return withFields(fields.toBuilder()
                .setMinVersion(supported.min())
                .setMaxVersion(supported.max())
                .setActiveVersion(activeVersion));
    }

    Hello withVersion(int otherVersion) {
        return new Hello(otherVersion, clusterId, lane, sourceId, targetId, fields);
    }

    Hello withProcess(ProcessId process) {
        return withFields(fields.toBuilder()
                .setStartId(process.startId())
                .setAddressHash(process.addressHash())
                .setHasSoleReplicas(process.hasSoleReplicas()));
    }

    Hello withPassword(String password) {
        return withFields(fields.toBuilder().setPassword(password));
    }

    /** Omits the password. */
    @Override
    public String toString() {
        return "Hello[" + clusterId + ", " + lane + ", " + sourceId + " to " + targetId + "]";
    }

    Hello withKind(Kind kind) {
        return withFields(fields.toBuilder().setKind(kind));
    }

    Hello withHistoryStatus(HistoryStatus status) {
        return withFields(fields.toBuilder().setHistoryStatus(status));
    }

    byte[] encode() {
        byte[] clusterIdBytes = clusterId.getBytes(US_ASCII);
        boolean hasFields = version >= FIRST_VERSION_WITH_FIELDS;
        ByteBuffer buffer = ByteBuffer.allocate(FIXED_BYTES
                        + (hasFields ? Short.BYTES + fields.getSerializedSize() : 0)
                        + clusterIdBytes.length)
                .putInt(MAGIC)
                .putInt(version)
                .putInt(LANES.indexOf(lane))
                .putInt(sourceId)
                .putInt(targetId);
        if (hasFields) {
            buffer.putShort((short) fields.getSerializedSize()).put(fields.toByteArray());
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
        HelloFields fields =
                version >= FIRST_VERSION_WITH_FIELDS ? decodeFields(buffer) : HelloFields.getDefaultInstance();
        String clusterId = new String(frame, buffer.position(), buffer.remaining(), US_ASCII);
        return new Hello(
                version, clusterId.replaceAll("\\P{Graph}", "?"), LANES.get(laneCode), sourceId, targetId, fields);
    }

    private static HelloFields decodeFields(ByteBuffer buffer) throws ProtocolException {
        int byteCount = buffer.remaining() < Short.BYTES ? Integer.MAX_VALUE : Short.toUnsignedInt(buffer.getShort());
        if (byteCount > buffer.remaining()) {
            throw new ProtocolException("its handshake is malformed: " + buffer.limit() + " bytes");
        }
        byte[] bytes = new byte[byteCount];
        buffer.get(bytes);
        try {
            HelloFields fields = HelloFields.parseFrom(bytes);
            if (fields.getKind() == Kind.UNRECOGNIZED) {
                throw new ProtocolException("its handshake is malformed: kind " + fields.getKindValue());
            }
            return fields;
        } catch (InvalidProtocolBufferException e) {
            throw new ProtocolException("its handshake is malformed: " + e.getMessage());
        }
    }

    private Hello withFields(HelloFields.Builder next) {
        return new Hello(version, clusterId, lane, sourceId, targetId, next.build());
    }
}
