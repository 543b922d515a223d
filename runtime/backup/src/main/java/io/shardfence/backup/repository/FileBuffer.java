package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.shardfence.api.admin.AdminException;
import io.shardfence.protocol.wire.BlobReference;
import java.util.HexFormat;
import java.util.UUID;
import java.util.function.UnaryOperator;
import net.openhft.hashing.LongHashFunction;

/** The blobs of a file that has yet to be written. */
final class FileBuffer {
    private final String name;
    private final BlobCodec codec;
    private ByteString contents = ByteString.EMPTY;

    FileBuffer(String name, BlobCodec codec) {
        this.name = name;
        this.codec = codec;
    }

    static long computeHash(byte[] message) {
        return LongHashFunction.xx().hashBytes(message);
    }

    /** Returns a name that no other writer uses, so that a file which others refer to is never replaced. */
    static String createUniqueName(String prefix) {
        return prefix + "-" + HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits());
    }

    /** Returns the size of the file whose last blob is {@code reference}. */
    static long getFileSize(BlobReference reference) {
        return reference.getOffset() + reference.getLength();
    }

    static AdminException createMemoryDamage(String file) {
        return Repository.createDamage(file, "was damaged in memory before it was written");
    }

    String getName() {
        return name;
    }

    ByteString getContents() {
        return contents;
    }

    BlobReference appendBlob(MessageLite message) {
        return appendBlob(new CompressedMessage(message, name), UnaryOperator.identity());
    }

    /** {@code copier} returns the encoded blob in the memory that holds it until the file is written. */
    BlobReference appendBlob(CompressedMessage message, UnaryOperator<ByteString> copier) {
        BlobReference.Builder reference = BlobReference.newBuilder()
                .setFile(name)
                .setOffset(contents.size())
                .setHash(message.messageHash);
        ByteString blob = copier.apply(codec.encodeFrame(message.frame, message.messageBytes, name, contents.size()));
        // The blob's own checksum would not reveal damage during encryption.
        if (LongHashFunction.xx().hashBytes(codec.decodeFrame(blob.toByteArray(), name, contents.size()))
                != message.frameHash) {
            throw createMemoryDamage(name);
        }
        contents = contents.concat(blob);
        return reference.setLength(blob.size()).build();
    }
}
