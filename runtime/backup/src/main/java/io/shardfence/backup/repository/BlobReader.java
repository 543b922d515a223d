package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.wire.BlobReference;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads and checks the blobs of some files. Thread-safe. Damage is an {@link AdminException} that names the file. */
public final class BlobReader {
    private final FileReader files;
    private final BlobCodec codec;

    public interface FileReader {
        /** Returns null if there is no such file, and fewer than {@code maxBytes} only at its end. */
        byte @Nullable [] readRange(String name, long offset, int maxBytes) throws IOException;
    }

    BlobReader(FileReader files, BlobCodec codec) {
        this.files = files;
        this.codec = codec;
    }

    /** Reads the unencrypted files of a {@link TemporaryBackup}. */
    public static BlobReader createUnencrypted(FileReader files) {
        return new BlobReader(files, new BlobCodec(ByteString.EMPTY));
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

    /** Overwrites {@code blob}. */
    <T> T decodeBlob(BlobReference reference, byte[] blob, Parser<T> parser) {
        byte[] message = codec.decodeBlob(blob, reference.getFile(), reference.getOffset());
        if (FileBuffer.computeHash(message) != reference.getHash()) {
            throw Repository.createDamage(
                    reference.getFile(),
                    "is corrupt: the block at byte " + reference.getOffset() + " differs from what the server read");
        }
        return Protos.parseAliased(parser, UnsafeByteOperations.unsafeWrap(message));
    }
}
