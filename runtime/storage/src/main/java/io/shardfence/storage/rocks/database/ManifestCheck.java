package io.shardfence.storage.rocks.database;

import io.shardfence.storage.StorageException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Finds the damage of a manifest that RocksDB does not call corruption. It takes a record whose length passes the end of the
 * file for a torn write, opens the state before it, and deletes the later table files. It skips a block from a zeroed record on,
 * and applies the records of later blocks.
 */
public final class ManifestCheck {
    private static final int BLOCK_BYTES = 32 << 10;
    /** A masked checksum of the type and the payload, the payload's length in two bytes, and the type. */
    private static final int HEADER_BYTES = 7;

    private static final int CHECKSUM_ROTATION_BITS = 15;
    private static final int CHECKSUM_MASK_DELTA = 0xa282ead8;

    private ManifestCheck() {}

    /**
     * Throws if the manifest is missing, if CURRENT is missing beside table files, if a whole record has a wrong length, if a block
     * follows zeroed records, or if the manifest contradicts its {@link ManifestMarker}.
     */
    public static void checkManifest(Path directory) {
        Path manifest = directory;
        try {
            manifest = findManifest(directory).orElse(directory);
            if (!manifest.equals(directory)) {
                checkBlocks(manifest);
                ManifestMarker.checkSyncedEnd(manifest);
            }
        } catch (NoSuchFileException e) {
            if (!manifest.equals(directory)) {
                throw StorageException.forCorruption(manifest + " is missing");
            } else if (!StartupLinks.listTableNames(directory).isEmpty()) {
                // RocksDB would create an empty database, and then delete them.
                throw StorageException.forCorruption(directory.resolve("CURRENT") + " is missing beside table files");
            }
        } catch (IOException e) {
            // RocksDB meets the same error, and tells a failed read from a failed open.
        }
    }

    /** Returns the manifest that CURRENT names, or nothing if that file has other contents. */
    static Optional<Path> findManifest(Path directory) throws IOException {
        String name = Files.readString(directory.resolve("CURRENT"), StandardCharsets.ISO_8859_1);
        return name.matches("MANIFEST-\\d{1,18}\n") ? Optional.of(directory.resolve(name.strip())) : Optional.empty();
    }

    /** Returns whether each record of the blocks from that of {@code startOffset} on is whole, and matches its checksum. */
    static boolean hasValidRecordsAfter(Path manifest, long startOffset) throws IOException {
        try (InputStream input = Files.newInputStream(manifest)) {
            input.skipNBytes(startOffset - startOffset % BLOCK_BYTES);
            for (byte[] bytes = input.readNBytes(BLOCK_BYTES);
                    bytes.length > 0;
                    bytes = input.readNBytes(BLOCK_BYTES)) {
                ByteBuffer block = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
                for (int offset = 0; offset + HEADER_BYTES <= block.limit(); offset = getEndOffset(block, offset)) {
                    if (!isValidRecord(block, offset)) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    private static boolean isValidRecord(ByteBuffer block, int offset) {
        int endOffset = getEndOffset(block, offset);
        if (endOffset > block.limit()) {
            return false;
        }
        CRC32C checksum = new CRC32C();
        int typeOffset = offset + HEADER_BYTES - 1;
        checksum.update(block.slice(typeOffset, endOffset - typeOffset));
        return maskChecksum(checksum) == block.getInt(offset);
    }

    private static int getEndOffset(ByteBuffer block, int recordOffset) {
        return recordOffset + HEADER_BYTES + Short.toUnsignedInt(block.getShort(recordOffset + Integer.BYTES));
    }

    private static int maskChecksum(CRC32C checksum) {
        return Integer.rotateRight((int) checksum.getValue(), CHECKSUM_ROTATION_BITS) + CHECKSUM_MASK_DELTA;
    }

    private static void checkBlocks(Path manifest) throws IOException {
        try (InputStream input = Files.newInputStream(manifest)) {
            boolean hasZeroedRecord = false;
            for (byte[] bytes = input.readNBytes(BLOCK_BYTES);
                    bytes.length > 0;
                    bytes = input.readNBytes(BLOCK_BYTES)) {
                ByteBuffer block = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
                if (hasZeroedRecord && bytes.length >= HEADER_BYTES && !isZeroedRecord(block, 0)) {
                    throw StorageException.forCorruption(manifest + " has zeroed records before others");
                }
                hasZeroedRecord |= checkBlock(manifest, block);
            }
        }
    }

    /** Returns whether {@code block} has a zeroed record. */
    private static boolean checkBlock(Path manifest, ByteBuffer block) {
        for (int offset = 0; offset + HEADER_BYTES <= block.limit(); ) {
            if (isZeroedRecord(block, offset)) {
                return true;
            }
            int endOffset = getEndOffset(block, offset);
            if (endOffset > block.limit() && hasWholeRecord(block, offset)) {
                throw StorageException.forCorruption("a record of " + manifest + " has a wrong length");
            }
            offset = endOffset;
        }
        return false;
    }

    private static boolean isZeroedRecord(ByteBuffer block, int offset) {
        return block.getShort(offset + Integer.BYTES) == 0 && block.get(offset + HEADER_BYTES - 1) == 0;
    }

    private static boolean hasWholeRecord(ByteBuffer block, int recordOffset) {
        CRC32C checksum = new CRC32C();
        for (int offset = recordOffset + HEADER_BYTES - 1; offset < block.limit(); offset++) {
            checksum.update(block.get(offset));
            if (maskChecksum(checksum) == block.getInt(recordOffset)) {
                return true;
            }
        }
        return false;
    }
}
