package io.shardfence.fakes;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.ExportedFile;
import io.shardfence.protocol.RowDigest;
import io.shardfence.protocol.wire.TableFile;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The bytes of one export, which a fault may damage before any of its steps. */
final class FakeExport implements ExportedFile {
    private enum Step {
        ENCODING,
        CHECKSUM,
        DECODING,
        SENDING
    }

    private final RandomGenerator random;
    private final @Nullable Step damagedStep;
    private final byte[] bytes;

    FakeExport(StateImage rows, RandomGenerator random, boolean damaged) {
        this.random = random;
        damagedStep = damaged ? Step.values()[random.nextInt(Step.values().length)] : null;
        StateImage encodedRows = damagedStep == Step.ENCODING ? damageRows(rows) : rows;
        bytes = encodedRows.encodeTable().toByteArray();
    }

    @Override
    public TableFile describeFile() {
        return FakeTableFiles.describeBytes(random.nextLong(), readBytes(Step.CHECKSUM));
    }

    @Override
    public @Nullable RowDigest digestRows() {
        StateImage rows = StateImage.decodeTable(readBytes(Step.DECODING));
        return rows == null ? null : rows.digestRows();
    }

    ByteString getBytes() {
        return readBytes(Step.SENDING);
    }

    private StateImage damageRows(StateImage rows) {
        var row = rows.entries().lastEntry();
        byte[] value = row.getValue().clone();
        if (value.length == 0 || random.nextBoolean()) {
            return rows.delete(row.getKey());
        }
        value[random.nextInt(value.length)]++;
        return rows.put(row.getKey(), value);
    }

    private ByteString readBytes(Step step) {
        if (step == damagedStep) {
            bytes[random.nextInt(bytes.length)]++;
        }
        return ByteString.copyFrom(bytes);
    }
}
