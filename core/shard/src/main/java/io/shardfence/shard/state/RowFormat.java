package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.RowVersioning;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * A stored value is the user's bytes, followed by the row version and one of the shard's markers. A value that was written at
 * version 0, such as by an earlier release, has neither. See journal/decisions/row-versions.md.
 */
public final class RowFormat {
    private final RowVersioning versioning;
    private final int version;
    private final byte[] trailer;
    private final byte[][] markers;

    RowFormat(RowVersioning versioning) {
        this.versioning = versioning;
        version = versioning.getVersion();
        markers = streamMarkers(versioning).map(ByteString::toByteArray).toArray(byte[][]::new);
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

    RowVersioning getVersioning() {
        return versioning;
    }

    /** Returns the format that decodes the values of this one and of {@code other}, and writes at the higher of their versions. */
    RowFormat mergeVersioning(RowVersioning other) {
        RowVersioning newest = other.getVersion() > version ? other : versioning;
        List<ByteString> otherMarkers = Stream.concat(streamMarkers(versioning), streamMarkers(other))
                .distinct()
                .filter(marker -> !marker.equals(newest.getMarker()))
                .toList();
        return new RowFormat(newest.toBuilder()
                .clearOtherMarkers()
                .addAllOtherMarkers(otherMarkers)
                .build());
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
        if (stored.length < trailer.length) {
            return false;
        }
        for (byte[] marker : markers) {
            if (Arrays.equals(stored, stored.length - marker.length, stored.length, marker, 0, marker.length)) {
                return true;
            }
        }
        return false;
    }

    private static Stream<ByteString> streamMarkers(RowVersioning versioning) {
        return versioning.getVersion() == 0
                ? Stream.empty()
                : Stream.concat(Stream.of(versioning.getMarker()), versioning.getOtherMarkersList().stream());
    }
}
