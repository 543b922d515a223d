package io.shardfence.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.wire.ChecksumMarkers;
import io.shardfence.protocol.wire.RowVersioning;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowFormatTest {
    private static final ChunkSpace SPACE = new ChunkSpace(4);
    private static final RowAddress ROW = RowAddress.locate(ByteString.copyFromUtf8("{tag}key"), SPACE);
    private static final long MARKER = 0x1234_5678_9abc_def0L;

    @ParameterizedTest
    @CsvSource({"0,true", "0,false", "3,true", "3,false"})
    void everyFlippedBitOfAStoredRowIsFound(int version, boolean isRequired) {
        RowFormat format = createFormat(version, isRequired, MARKER);
        byte[] rowKey = StoreKeys.encodeRow(0, ROW);
        for (String value : List.of("", "x", "a value that is longer than the trailer")) {
            byte[] stored = encodeValue(format, ByteString.copyFromUtf8(value));
            assertThat(format.decodeRow(ROW, stored))
                    .isEqualTo(RowChecksums.createRow(ROW.key(), ByteString.copyFromUtf8(value)));
            assertThat(format.decodeVersion(ByteBuffer.wrap(stored))).isEqualTo(version);
            for (int bit = 0; bit < Byte.SIZE * stored.length; bit++) {
                assertThat(format.decodeRow(ROW, flipBit(stored, bit)))
                        .as("value bit %d", bit)
                        .isNull();
            }
            for (int bit = Byte.SIZE * StoreKeys.ID_PREFIX_BYTES; bit < Byte.SIZE * rowKey.length; bit++) {
                assertThat(format.isIntact(flipBit(rowKey, bit), stored))
                        .as("key bit %d", bit)
                        .isFalse();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void legacyRowsKeepTheirValueAndVersion(int version) {
        RowFormat upgraded = createFormat(4, false, MARKER);
        Random random = new Random(1);
        for (int length = 0; length < 64; length++) {
            byte[] value = new byte[length];
            random.nextBytes(value);
            byte[] stored = encodeValue(createFormat(version, false), ByteString.copyFrom(value));

            assertThat(stored).hasSize(length + (version == 0 ? 0 : 16));
            assertThat(upgraded.decodeRow(ROW, stored))
                    .isEqualTo(RowChecksums.createRow(ROW.key(), ByteString.copyFrom(value)));
            assertThat(upgraded.decodeVersion(ByteBuffer.wrap(stored))).isEqualTo(version);
        }
    }

    @Test
    void valueThatLooksLikeAStoredRowIsReturnedWhole() {
        RowFormat format = createFormat(0, false, MARKER);
        ByteString ofAnotherCluster =
                ByteString.copyFrom(encodeValue(createFormat(0, true, ~MARKER), ByteString.copyFromUtf8("x")));
        ByteString ofThisCluster = ByteString.copyFrom(encodeValue(format, ByteString.copyFromUtf8("x")));

        assertThat(format.decodeRow(ROW, ofAnotherCluster.toByteArray()).getValue())
                .isEqualTo(ofAnotherCluster);
        assertThat(format.decodeRow(ROW, encodeValue(format, ofThisCluster)).getValue())
                .isEqualTo(ofThisCluster);
    }

    @Test
    void valueWithoutATrailerIsDamagedUntilALegacyDonorSendsRows() {
        RowFormat format = createFormat(0, true, MARKER);
        byte[] bare = new byte[100];

        assertThat(format.decodeRow(ROW, bare)).isNull();
        assertThat(format.mergeChecksumMarkers(format.getChecksumMarkers()).decodeRow(ROW, bare))
                .isNull();
        assertThat(format.mergeChecksumMarkers(ChecksumMarkers.getDefaultInstance())
                        .decodeRow(ROW, bare))
                .isNotNull();
    }

    @Test
    void rebuildSendsIngestedRowsWhoseMarkerTheReplayHasYetToBring() {
        byte[] rowKey = StoreKeys.encodeRow(1, ROW);
        byte[] stored = encodeValue(createFormat(0, true, MARKER), ByteString.copyFromUtf8("value"));

        assertThat(createFormat(0, true).createStoreCheck(0).checkRow(rowKey, ByteBuffer.wrap(stored)))
                .isTrue();
        assertThat(createFormat(0, true, MARKER)
                        .createStoreCheck(0)
                        .checkRow(rowKey, ByteBuffer.wrap(flipBit(stored, 0))))
                .isFalse();
    }

    @Test
    void moveBringsTheDonorsMarkerAndItsLegacyRows() {
        ScriptedShard donor = new ScriptedShard(0);
        donor.writeRows(4, "legacy");
        donor.checksumMarker = MARKER;
        donor.applyDirective();
        donor.writeRow(ScriptedShard.createWrite(10, "key0", "checked"));
        ScriptedShard recipient = new ScriptedShard(1);
        recipient.checksumMarker = ~MARKER;

        donor.moveAllTo(recipient, 1);
        recipient.restoreFromCheckpoint();

        assertThat(recipient.state.getRowFormat().getChecksumMarkers().getMarkersList())
                .containsExactly(MARKER);
        assertThat(recipient.readRow("key0")).isEqualTo("checked");
        assertThat(recipient.readRow("key3")).isEqualTo("legacy");
    }

    /** The definition is fixed, because stored rows and backups hold it. */
    @Test
    void checksumIsTheCrc32cOfPositionKeyAndValue() {
        CRC32C expected = new CRC32C();
        expected.update(ByteBuffer.allocate(Long.BYTES).putLong(ROW.position()).array());
        expected.update("{tag}keyvalue".getBytes(StandardCharsets.UTF_8));

        assertThat(RowChecksums.computeChecksum(ROW.key(), ByteString.copyFromUtf8("value")))
                .isEqualTo((int) expected.getValue());
    }

    private static byte[] encodeValue(RowFormat format, ByteString value) {
        return format.encodeValue(value, RowChecksums.computeChecksum(ROW.key(), value));
    }

    private static byte[] flipBit(byte[] bytes, int bit) {
        byte[] flipped = bytes.clone();
        flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        return flipped;
    }

    private static RowFormat createFormat(int version, boolean isRequired, Long... markers) {
        return new RowFormat(
                RowVersioning.newBuilder()
                        .setVersion(version)
                        .setMarker(ByteString.copyFromUtf8("m".repeat(Limits.ROW_MARKER_BYTES)))
                        .build(),
                ChecksumMarkers.newBuilder()
                        .addAllMarkers(List.of(markers))
                        .setRequired(isRequired)
                        .build());
    }
}
