package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.RowVersioning;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * The stored values of data directory 7 and earlier, which have no checksum: the user's bytes, followed by the row version and
 * one of the shard's version markers unless the version was 0. See journal/decisions/row-versions.md.
 */
final class LegacyRowFormat {
    private static final int TRAILER_BYTES = Integer.BYTES + Limits.ROW_MARKER_BYTES;

    private final RowVersioning versioning;
    private final byte[][] markers;

    LegacyRowFormat(RowVersioning versioning) {
        this.versioning = versioning;
        markers = streamMarkers(versioning).map(ByteString::toByteArray).toArray(byte[][]::new);
    }

    /** Returns the versioning that has the markers of both, and the higher of their versions. */
    static RowVersioning mergeVersioning(RowVersioning first, RowVersioning second) {
        RowVersioning newest = second.getVersion() > first.getVersion() ? second : first;
        List<ByteString> otherMarkers = Stream.concat(streamMarkers(first), streamMarkers(second))
                .distinct()
                .filter(marker -> !marker.equals(newest.getMarker()))
                .toList();
        return newest.toBuilder()
                .clearOtherMarkers()
                .addAllOtherMarkers(otherMarkers)
                .build();
    }

    /** Earlier releases' log entries must still give the result that they gave on other replicas. */
    byte[] encodeValue(ByteString value) {
        if (versioning.getVersion() == 0) {
            return value.toByteArray();
        }
        ByteBuffer stored = ByteBuffer.allocate(value.size() + TRAILER_BYTES);
        value.copyTo(stored);
        return stored.putInt(versioning.getVersion()).put(markers[0]).array();
    }

    int getValueLength(byte[] stored) {
        return stored.length - (hasTrailer(ByteBuffer.wrap(stored)) ? TRAILER_BYTES : 0);
    }

    int decodeVersion(ByteBuffer stored) {
        return hasTrailer(stored) ? stored.getInt(stored.limit() - TRAILER_BYTES) : 0;
    }

    private boolean hasTrailer(ByteBuffer stored) {
        if (stored.limit() < TRAILER_BYTES) {
            return false;
        }
        for (byte[] marker : markers) {
            if (stored.slice(stored.limit() - marker.length, marker.length).equals(ByteBuffer.wrap(marker))) {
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
