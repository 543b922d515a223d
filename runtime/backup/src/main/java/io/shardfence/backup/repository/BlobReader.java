package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.api.admin.AdminException;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.Row;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads and checks the blobs of some files. Thread-safe. Damage is an {@link AdminException} that names the file. */
public final class BlobReader {
    private final FileReader files;
    private final BlobCodec codec;
    private final Consumer<String> corruptionListener;

    public interface FileReader {
        /** Returns null if there is no such file, and fewer than {@code maxBytes} only at its end. */
        byte @Nullable [] readRange(String name, long offset, int maxBytes) throws IOException;
    }

    /** {@code corruptionListener} gets the name of a file whose contents are wrong, before the exception is thrown. */
    BlobReader(FileReader files, BlobCodec codec, Consumer<String> corruptionListener) {
        this.corruptionListener = corruptionListener;
        this.files = files;
        this.codec = codec;
    }

    /** Reads the unencrypted files of a {@link TemporaryBackup}. */
    public static BlobReader createUnencrypted(FileReader files) {
        return new BlobReader(files, new BlobCodec(ByteString.EMPTY), file -> {});
    }

    <T> T readBlob(BlobReference reference, Parser<T> parser) throws IOException {
        return decodeBlob(
                reference, readBytes(reference.getFile(), reference.getOffset(), reference.getLength()), parser);
    }

    /** Returns exactly {@code length} bytes, which may hold several blobs. */
    byte[] readBytes(String file, long offset, int length) throws IOException {
        byte[] bytes = files.readRange(file, offset, length);
        if (bytes == null || bytes.length < length) {
            throw Repository.createDamage(file, bytes == null ? "is missing" : "is truncated");
        }
        return bytes;
    }

    /** {@code bytes} are those of the file from {@code offset} on, and include the blob. */
    <T> T decodeBlob(BlobReference reference, byte[] bytes, long offset, Parser<T> parser) {
        int start = (int) (reference.getOffset() - offset);
        return decodeBlob(reference, Arrays.copyOfRange(bytes, start, start + reference.getLength()), parser);
    }

    /** Overwrites {@code blob}. */
    private <T> T decodeBlob(BlobReference reference, byte[] blob, Parser<T> parser) {
        byte[] message;
        try {
            message = codec.decodeBlob(blob, reference.getFile(), reference.getOffset());
        } catch (AdminException e) {
            corruptionListener.accept(reference.getFile());
            throw e;
        }
        if (FileBuffer.computeHash(message) != reference.getHash()) {
            throw reportCorruption(
                    reference.getFile(),
                    "is corrupt: the block at byte " + reference.getOffset() + " differs from what the server read");
        }
        return Protos.parseAliased(parser, UnsafeByteOperations.unsafeWrap(message));
    }

    /** {@code position} is the hash of the key of {@code row}, which lies in {@code file}. */
    void checkRow(String file, long position, Row row) {
        if (row.hasChecksum()
                && row.getChecksum() != RowChecksums.computeChecksum(position, row.getKey(), row.getValue())) {
            throw reportCorruption(
                    file,
                    "has a row at position " + Positions.formatHex(position) + " that does not match its checksum");
        }
    }

    private AdminException reportCorruption(String file, String problem) {
        corruptionListener.accept(file);
        return Repository.createDamage(file, problem);
    }
}
