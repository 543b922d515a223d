package io.shardfence.storage.sst;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.protocol.RowDigest;
import io.shardfence.protocol.env.KeyRange;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** RocksDB is the judge of the encoder, and flipped bits are that of the decoder. */
class TableEncoderTest {
    private static final byte[] DELETED = {};
    private static final int NO_BLOCK = -1;

    private final BlockCompression compression = new BlockCompression();
    private final List<Integer> blockSizes = new ArrayList<>();
    private Path directory;
    private Path path;

    @BeforeEach
    void choosePaths(@TempDir Path temporaryDirectory) {
        directory = temporaryDirectory;
        path = directory.resolve("table.sst");
    }

    @AfterEach
    void closeCompression() {
        compression.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 17, 300, 30_000})
    @SuppressWarnings("ReferenceEquality")
    void rocksDbFindsEveryEntryByScanAndByLookup(int entryCount) throws IOException, RocksDBException {
        NavigableMap<byte[], byte[]> entries = createEntries(entryCount, 1_200);
        assertThat(isVerified(entries, writeFile(entries, NO_BLOCK, 0))).isTrue();

        try (Options options = new Options().setCreateIfMissing(true);
                IngestExternalFileOptions ingestion = new IngestExternalFileOptions();
                RocksDB database =
                        RocksDB.open(options, directory.resolve("store").toString())) {
            for (byte[] key : entries.keySet()) {
                database.put(key, new byte[] {1, 2, 3});
            }
            database.ingestExternalFile(List.of(path.toString()), ingestion);
            List<byte[]> deletedKeys = entries.keySet().stream()
                    .filter(key -> entries.get(key) == DELETED)
                    .toList();
            deletedKeys.forEach(entries::remove);

            checkRows(database, entries, deletedKeys);
            database.compactRange();
            checkRows(database, entries, deletedKeys);
        }
    }

    /** The blocks are the data blocks, the index's partition and top level, the properties and the metaindex. */
    @Test
    void bitThatFlipsInAnyBlockBeforeItsChecksumFailsTheVerification() throws IOException {
        NavigableMap<byte[], byte[]> entries = createEntries(90, 1_000);
        writeFile(entries, NO_BLOCK, 0);
        List<Integer> sizes = List.copyOf(blockSizes);
        assertThat(sizes).hasSizeGreaterThan(6);

        for (int block = 0; block < sizes.size(); block++) {
            for (int offset = 0; offset < sizes.get(block); offset++) {
                // The middle of a data block is mostly values.
                if (offset < 150 || offset > sizes.get(block) - 150 || offset % 61 == 0 || sizes.get(block) < 1_000) {
                    TableProperties properties = writeFile(entries, block, offset);
                    assertThat(isVerified(entries, properties))
                            .as("offset %d of block %d", offset, block)
                            .isFalse();
                }
            }
        }
    }

    @Test
    void bitThatFlipsInTheFinishedFileFailsTheVerification() throws IOException {
        NavigableMap<byte[], byte[]> entries = createEntries(20, 200);
        TableProperties properties = writeFile(entries, NO_BLOCK, 0);

        try (FileChannel channel = FileChannel.open(path, READ, WRITE)) {
            for (int offset = 0; offset < channel.size(); offset++) {
                flipBit(channel, offset);
                assertThat(isVerified(entries, properties))
                        .as("offset %d", offset)
                        .isFalse();
                flipBit(channel, offset);
            }
        }
        assertThat(isVerified(entries, properties)).isTrue();
    }

    /** A lost write leaves the bytes of a deleted file, whose blocks have the same sizes if its rows had. */
    @Test
    void blockOfAnotherFileFailsItsChecksum() throws IOException, RocksDBException {
        writeFile(createEqualRows(1), NO_BLOCK, 0);
        byte[] staleBytes = Files.readAllBytes(path);
        writeFile(createEqualRows(2), NO_BLOCK, 0);

        overwriteSecondBlock(staleBytes, getStoredBlockBytes(0));

        expectChecksumErrors();
    }

    @Test
    void blockAtAnotherOffsetFailsItsChecksum() throws IOException, RocksDBException {
        writeFile(createEqualRows(2), NO_BLOCK, 0);
        assertThat(getStoredBlockBytes(0)).isEqualTo(getStoredBlockBytes(1));

        overwriteSecondBlock(Files.readAllBytes(path), 0);

        expectChecksumErrors();
    }

    private int getStoredBlockBytes(int blockIndex) {
        return blockSizes.get(blockIndex) + TableFormat.BLOCK_TRAILER_BYTES;
    }

    private void overwriteSecondBlock(byte[] source, int sourceOffset) throws IOException {
        try (FileChannel channel = FileChannel.open(path, WRITE)) {
            channel.write(ByteBuffer.wrap(source, sourceOffset, getStoredBlockBytes(1)), getStoredBlockBytes(0));
        }
    }

    /** The rows do not compress, and each fills one block. */
    private static NavigableMap<byte[], byte[]> createEqualRows(int keyPrefix) {
        Random random = new Random(keyPrefix);
        NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
        for (int index = 0; index < 3; index++) {
            byte[] value = new byte[TableEncoder.DATA_BLOCK_BYTES];
            random.nextBytes(value);
            rows.put(new byte[] {(byte) keyPrefix, (byte) index}, value);
        }
        return rows;
    }

    private void expectChecksumErrors() throws IOException, RocksDBException {
        byte[] damagedKey = {2, 1};
        try (FileChannel channel = FileChannel.open(path);
                TableReader reader =
                        new TableReader((offset, target) -> channel.read(target, offset), channel.size())) {
            assertThatThrownBy(() -> reader.seekEntry(new KeyRange(damagedKey, new byte[] {3})))
                    .hasMessageContaining("does not match its checksum");
        }
        try (Options options = new Options().setCreateIfMissing(true);
                IngestExternalFileOptions ingestion = new IngestExternalFileOptions();
                RocksDB database =
                        RocksDB.open(options, directory.resolve("store").toString())) {
            database.ingestExternalFile(List.of(path.toString()), ingestion);
            assertThat(database.get(new byte[] {2, 0})).hasSize(TableEncoder.DATA_BLOCK_BYTES);
            assertThatThrownBy(() -> database.get(damagedKey)).hasMessageContaining("checksum mismatch");
        }
    }

    @Test
    void refusesKeysThatDoNotAscend() throws IOException {
        TableEncoder encoder =
                new TableEncoder(new BlockOutput(Channels.newChannel(OutputStream.nullOutputStream()), compression));
        encoder.addDeletion(new byte[] {5, -5});

        for (byte[] key : new byte[][] {{5, -5}, {5}, {5, 5}, {4, -1, -1}, {}}) {
            assertThatThrownBy(() -> encoder.addDeletion(key)).hasMessageContaining("does not follow");
        }
    }

    private static void checkRows(RocksDB database, NavigableMap<byte[], byte[]> rows, List<byte[]> deletedKeys)
            throws RocksDBException {
        try (RocksIterator iterator = database.newIterator()) {
            iterator.seekToFirst();
            for (Map.Entry<byte[], byte[]> row : rows.entrySet()) {
                assertThat(iterator.isValid()).isTrue();
                assertThat(iterator.key()).isEqualTo(row.getKey());
                assertThat(iterator.value()).isEqualTo(row.getValue());
                assertThat(database.get(row.getKey())).isEqualTo(row.getValue());
                iterator.next();
            }
            assertThat(iterator.isValid()).isFalse();
            iterator.status();
        }
        for (byte[] key : deletedKeys) {
            assertThat(database.get(key)).isNull();
        }
    }

    /** Keys are often prefixes of each other. Runs of values compress or do not, and a few exceed every buffer. */
    private static NavigableMap<byte[], byte[]> createEntries(int entryCount, int maxValueBytes) {
        Random random = new Random(entryCount);
        NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
        while (entries.size() < entryCount) {
            byte[] key = new byte[1 + random.nextInt(random.nextInt(50) == 0 ? 300 : 10)];
            for (int index = 0; index < key.length; index++) {
                key[index] = (byte) (random.nextInt(4) - 2);
            }
            byte[] value = new byte[entries.size() % 5_000 == 250 ? 300_000 : random.nextInt(maxValueBytes)];
            if (key[0] < 0) {
                random.nextBytes(value);
            }
            entries.put(key, random.nextInt(10) == 0 ? DELETED : value);
        }
        return entries;
    }

    /** Flips a bit at {@code damagedOffset} of the block with the index {@code damagedBlock}, before it is compressed. */
    @SuppressWarnings("ReferenceEquality")
    private TableProperties writeFile(NavigableMap<byte[], byte[]> entries, int damagedBlock, int damagedOffset)
            throws IOException {
        blockSizes.clear();
        try (FileChannel channel = FileChannel.open(path, CREATE, WRITE, TRUNCATE_EXISTING)) {
            TableEncoder encoder = new TableEncoder(new BlockOutput(channel, compression) {
                @Override
                BlockHandle writeBlock(ByteBuffer block, boolean compresses) throws IOException {
                    if (blockSizes.size() == damagedBlock) {
                        block.put(damagedOffset, flipBit(block.get(damagedOffset), damagedOffset));
                    }
                    blockSizes.add(block.limit());
                    return super.writeBlock(block, compresses);
                }
            });
            for (Map.Entry<byte[], byte[]> entry : entries.entrySet()) {
                if (entry.getValue() == DELETED) {
                    encoder.addDeletion(entry.getKey());
                } else {
                    encoder.addRow(entry.getKey(), entry.getValue(), 0, entry.getValue().length);
                }
            }
            return encoder.finishFile();
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean isVerified(NavigableMap<byte[], byte[]> entries, TableProperties properties) {
        RowDigest expected = new RowDigest();
        entries.forEach((key, value) -> {
            if (value == DELETED) {
                expected.addDeletion(key, key.length);
            } else {
                expected.addRow(key, key.length, value, 0, value.length);
            }
        });
        try (FileChannel channel = FileChannel.open(path)) {
            return TableDecoder.digestEntries(channel, compression, properties).matches(expected);
        } catch (IOException e) {
            return false;
        }
    }

    private static void flipBit(FileChannel channel, int offset) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(1);
        channel.read(buffer, offset);
        channel.write(buffer.put(0, flipBit(buffer.get(0), offset)).flip(), offset);
    }

    private static byte flipBit(byte value, int offset) {
        return (byte) (value ^ (1 << (offset % Byte.SIZE)));
    }
}
