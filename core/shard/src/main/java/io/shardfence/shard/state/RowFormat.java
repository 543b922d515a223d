package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.env.RowCheck;
import io.shardfence.protocol.wire.ChecksumMarkers;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowVersioning;
import java.nio.ByteBuffer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A stored value is the user's bytes and a trailer: the row version (4 bytes), the {@link RowChecksums row's checksum} XOR that
 * version (4), and one of the shard's checksum markers (8). A value without a marker has the {@link LegacyRowFormat}. Instances are
 * immutable, so any thread may use them. See journal/decisions/row-checksums.md.
 */
public final class RowFormat {
    /** The result of {@link #computeFingerprint} for a row that is not as it was written. */
    static final long DAMAGED = -1;

    private static final int TRAILER_BYTES = 2 * Integer.BYTES + Long.BYTES;

    private final RowVersioning versioning;
    private final ChecksumMarkers checksumMarkers;
    private final LegacyRowFormat legacy;
    private final long[] markers;

    RowFormat(RowVersioning versioning, ChecksumMarkers checksumMarkers) {
        this.versioning = versioning;
        this.checksumMarkers = checksumMarkers;
        legacy = new LegacyRowFormat(versioning);
        markers = checksumMarkers.getMarkersList().stream()
                .mapToLong(Long::longValue)
                .toArray();
    }

    /** Returns the version that writes get. */
    public int getVersion() {
        return versioning.getVersion();
    }

    RowVersioning getVersioning() {
        return versioning;
    }

    ChecksumMarkers getChecksumMarkers() {
        return checksumMarkers;
    }

    /** Returns the format that decodes the values of this one and of {@code other}, and writes at the higher of their versions. */
    RowFormat mergeVersioning(RowVersioning other) {
        return other.equals(versioning)
                ? this
                : new RowFormat(LegacyRowFormat.mergeVersioning(versioning, other), checksumMarkers);
    }

    /** Returns the format that also accepts the rows which {@code other} describes. */
    RowFormat mergeChecksumMarkers(ChecksumMarkers other) {
        if (other.equals(checksumMarkers)) {
            return this;
        }
        return withChecksumMarkers(ChecksumMarkers.newBuilder()
                .addAllMarkers(Stream.concat(checksumMarkers.getMarkersList().stream(), other.getMarkersList().stream())
                        .distinct()
                        .toList())
                .setRequired(checksumMarkers.getRequired() && other.getRequired()));
    }

    RowFormat withChecksumMarkers(ChecksumMarkers.Builder newMarkers) {
        return new RowFormat(versioning, newMarkers.build());
    }

    /** {@code checksum} is the sender's, so damage since then is found when the row is read. */
    byte[] encodeValue(ByteString value, int checksum) {
        if (markers.length == 0) {
            return legacy.encodeValue(value);
        }
        ByteBuffer stored = ByteBuffer.allocate(value.size() + TRAILER_BYTES);
        value.copyTo(stored);
        return stored.putInt(getVersion())
                .putInt(checksum ^ getVersion())
                .putLong(markers[0])
                .array();
    }

    /** Returns the user's row with its checksum, or null if {@code stored} is damaged. It does not copy the value. */
    public @Nullable Row decodeRow(RowAddress address, byte[] stored) {
        return isIntact(StoreKeys.encodeRow(0, address), stored) ? decodeUncheckedRow(address.key(), stored) : null;
    }

    /** As {@link #decodeRow}, without the check. A legacy row gets its checksum here. */
    Row decodeUncheckedRow(ByteString key, byte[] stored) {
        ByteBuffer buffer = ByteBuffer.wrap(stored);
        ByteString value = UnsafeByteOperations.unsafeWrap(stored, 0, getValueLength(stored));
        return hasMarker(buffer)
                ? Row.newBuilder()
                        .setKey(key)
                        .setValue(value)
                        .setChecksum(decodeChecksum(buffer))
                        .build()
                : RowChecksums.createRow(key, value);
    }

    /** Returns the length of the user's bytes. */
    public int getValueLength(byte[] stored) {
        return hasMarker(ByteBuffer.wrap(stored)) ? stored.length - TRAILER_BYTES : legacy.getValueLength(stored);
    }

    int decodeVersion(ByteBuffer stored) {
        return hasMarker(stored) ? decodeTrailerVersion(stored) : legacy.decodeVersion(stored);
    }

    /** Returns the check of a shard's whole store, whose own keys begin at {@code keyOffset}. Only rows have a checksum. It requires
     * no marker, because after a restart an ingested file can be ahead of the entry that brings its donor's markers. */
    public RowCheck createStoreCheck(int keyOffset) {
        RowFormat lenient = withChecksumMarkers(checksumMarkers.toBuilder().clearRequired());
        return (key, value) -> key.length <= keyOffset
                || key[keyOffset] != StoreKeys.ROW
                || lenient.computeFingerprint(key, keyOffset + StoreKeys.ID_PREFIX_BYTES, value) != DAMAGED;
    }

    boolean isIntact(byte[] rowKey, byte[] stored) {
        return computeFingerprint(rowKey, StoreKeys.ID_PREFIX_BYTES, ByteBuffer.wrap(stored)) != DAMAGED;
    }

    /**
     * Checks a row whose position begins at {@code positionOffset} of {@code storeKey}, and whose stored value is {@code stored} up to
     * its limit. Returns {@link #DAMAGED}, or a number from 0 up that depends on the key, the value and the row version. Of a legacy
     * row only the position can be checked.
     */
    long computeFingerprint(byte[] storeKey, int positionOffset, ByteBuffer stored) {
        if (storeKey.length < positionOffset + Long.BYTES) {
            return DAMAGED;
        }
        if (hasMarker(stored)) {
            return matchesChecksum(storeKey, positionOffset, stored)
                    ? (long) (decodeTrailerVersion(stored) & Integer.MAX_VALUE) << Integer.SIZE
                            | Integer.toUnsignedLong(decodeChecksum(stored))
                    : DAMAGED;
        }
        if (checksumMarkers.getRequired()
                || StoreKeys.hasWrongPosition(storeKey, positionOffset)
                || (hasHalfOfMarker(stored) && matchesChecksum(storeKey, positionOffset, stored))) {
            return DAMAGED;
        }
        return Integer.toUnsignedLong(computeChecksum(storeKey, positionOffset, stored, stored.limit()));
    }

    private boolean hasMarker(ByteBuffer stored) {
        return matchesMarker(stored, -1L);
    }

    /** Otherwise a flipped bit in the marker would turn the row into a legacy one, whose value includes the trailer. */
    private boolean hasHalfOfMarker(ByteBuffer stored) {
        return matchesMarker(stored, -1L << Integer.SIZE) || matchesMarker(stored, -1L >>> Integer.SIZE);
    }

    private boolean matchesMarker(ByteBuffer stored, long mask) {
        if (stored.limit() < TRAILER_BYTES) {
            return false;
        }
        long suffix = stored.getLong(stored.limit() - Long.BYTES);
        for (long marker : markers) {
            if (((suffix ^ marker) & mask) == 0) {
                return true;
            }
        }
        return false;
    }

    private static int decodeTrailerVersion(ByteBuffer stored) {
        return stored.getInt(stored.limit() - TRAILER_BYTES);
    }

    private static int decodeChecksum(ByteBuffer stored) {
        return stored.getInt(stored.limit() - TRAILER_BYTES + Integer.BYTES) ^ decodeTrailerVersion(stored);
    }

    private static boolean matchesChecksum(byte[] storeKey, int positionOffset, ByteBuffer stored) {
        return decodeChecksum(stored)
                == computeChecksum(storeKey, positionOffset, stored, stored.limit() - TRAILER_BYTES);
    }

    /** A store key ends in the position and the user's key, so this equals {@link RowChecksums#computeChecksum}. */
    private static int computeChecksum(byte[] storeKey, int positionOffset, ByteBuffer stored, int valueLength) {
        CRC32C checksum = new CRC32C();
        checksum.update(storeKey, positionOffset, storeKey.length - positionOffset);
        if (stored.hasArray()) {
            checksum.update(stored.array(), stored.arrayOffset(), valueLength);
        } else {
            checksum.update(stored.slice(0, valueLength));
        }
        return (int) checksum.getValue();
    }
}
