package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.RowVersioning;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A stored value is the user's bytes, followed by the row version and the cluster's marker. A value that was written at
 * version 0, such as by an earlier release, has neither. See journal/row-versions.md.
 */
public final class RowFormat {
    private final int version;
    private final byte[] trailer;

    RowFormat(RowVersioning versioning) {
        version = versioning.getVersion();
        trailer = version == 0
                ? new byte[0]
                : ByteBuffer.allocate(Integer.BYTES + Limits.ROW_MARKER_BYTES)
                        .putInt(version)
                        .put(versioning.getMarker().toByteArray())
                        .array();
    }

    /** Returns the version that writes get. */
    public int getVersion() {
        return version;
    }

    byte[] encodeValue(ByteString value) {
        ByteBuffer stored = ByteBuffer.allocate(value.size() + trailer.length);
        value.copyTo(stored);
        return stored.put(trailer).array();
    }

    /** Returns the user's bytes, without copying them. */
    public ByteString decodeValue(byte[] stored) {
        return UnsafeByteOperations.unsafeWrap(stored, 0, stored.length - (hasTrailer(stored) ? trailer.length : 0));
    }

    int decodeVersion(byte[] stored) {
        return hasTrailer(stored) ? ByteBuffer.wrap(stored).getInt(stored.length - trailer.length) : 0;
    }

    private boolean hasTrailer(byte[] stored) {
        return version > 0
                && stored.length >= trailer.length
                && Arrays.equals(
                        stored,
                        stored.length - Limits.ROW_MARKER_BYTES,
                        stored.length,
                        trailer,
                        Integer.BYTES,
                        trailer.length);
    }
}
