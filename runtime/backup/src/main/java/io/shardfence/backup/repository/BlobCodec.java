package io.shardfence.backup.repository;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.api.admin.AdminException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.zip.CRC32C;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Compresses, encrypts and checksums one message, and binds it to its file and offset. See runtime/backup/README.md. */
final class BlobCodec {
    static final byte VERSION = 1;

    private static final int HEADER_BYTES = 1 + Integer.BYTES;
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BYTES = 16;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final ByteString key;

    /** An empty {@code key} means no encryption. */
    BlobCodec(ByteString key) {
        this.key = key;
    }

    static ByteString deriveKey(ByteString parentKey, String purpose) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(parentKey.toByteArray(), mac.getAlgorithm()));
            return ByteString.copyFrom(mac.doFinal(purpose.getBytes(UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks HMAC-SHA256", e);
        }
    }

    ByteString encodeBlob(byte[] message, String file, long offset) {
        return encodeFrame(ZstdFrames.compressMessage(message), message.length, file, offset);
    }

    ByteString encodeFrame(byte[] frame, int messageBytes, String file, long offset) {
        byte[] blob = new byte[getPayloadOffset() + frame.length + (key.isEmpty() ? 0 : TAG_BYTES) + Integer.BYTES];
        ByteBuffer buffer = ByteBuffer.wrap(blob).put(VERSION).putInt(messageBytes);
        if (key.isEmpty()) {
            buffer.put(frame);
        } else {
            byte[] nonce = new byte[NONCE_BYTES];
            RANDOM.nextBytes(nonce);
            buffer.put(nonce);
            try {
                createCipher(Cipher.ENCRYPT_MODE, blob, file, offset).doFinal(ByteBuffer.wrap(frame), buffer);
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("the JDK lacks AES-256-GCM", e);
            }
        }
        buffer.putInt(computeChecksum(blob, buffer.position(), file));
        return UnsafeByteOperations.unsafeWrap(blob);
    }

    /** Overwrites {@code blob}, and throws an exception that names {@code file} unless the blob is intact. */
    byte[] decodeBlob(byte[] blob, String file, long offset) {
        try {
            return ZstdFrames.decompressFrame(
                    decodeFrame(blob, file, offset), ByteBuffer.wrap(blob).getInt(1));
        } catch (ZstdException e) {
            throw createCorruption(file, offset, e);
        }
    }

    /** As {@link #decodeBlob}, without the decompression. The result lies in {@code blob}. */
    ByteBuffer decodeFrame(byte[] blob, String file, long offset) {
        int start = getPayloadOffset();
        int end = blob.length - Integer.BYTES;
        if (end < start || ByteBuffer.wrap(blob).getInt(end) != computeChecksum(blob, end, file)) {
            throw Repository.createDamage(
                    file,
                    "is corrupt or from another backup: the checksum of the block at byte " + offset
                            + " does not match");
        } else if (blob[0] != VERSION) {
            throw Repository.createDamage(file, "has format version " + blob[0] + ", but this build reads " + VERSION);
        }
        try {
            int length = key.isEmpty()
                    ? end - start
                    : createCipher(Cipher.DECRYPT_MODE, blob, file, offset)
                            .doFinal(blob, start, end - start, blob, start);
            return ByteBuffer.wrap(blob, start, length);
        } catch (GeneralSecurityException e) {
            throw createCorruption(file, offset, e);
        }
    }

    private static AdminException createCorruption(String file, long offset, Exception cause) {
        return Repository.createDamage(file, "is corrupt in the block at byte " + offset + ": " + cause.getMessage());
    }

    private int getPayloadOffset() {
        return HEADER_BYTES + (key.isEmpty() ? 0 : NONCE_BYTES);
    }

    /** Each file has its own key, which keeps the number of random nonces under one key small. */
    private Cipher createCipher(int mode, byte[] blob, String file, long offset) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(
                mode,
                new SecretKeySpec(deriveKey(key, "file " + file).toByteArray(), "AES"),
                new GCMParameterSpec(TAG_BYTES * Byte.SIZE, blob, HEADER_BYTES, NONCE_BYTES));
        cipher.updateAAD(ByteBuffer.allocate(HEADER_BYTES + Long.BYTES)
                .put(blob, 0, HEADER_BYTES)
                .putLong(offset)
                .array());
        return cipher;
    }

    private static int computeChecksum(byte[] blob, int length, String file) {
        CRC32C checksum = new CRC32C();
        checksum.update(file.getBytes(UTF_8));
        checksum.update(blob, 0, length);
        return (int) checksum.getValue();
    }
}
