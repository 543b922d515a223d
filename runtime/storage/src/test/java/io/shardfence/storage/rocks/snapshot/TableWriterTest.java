package io.shardfence.storage.rocks.snapshot;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.RowDigest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ChecksumType;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;

class TableWriterTest {
    /** Without block checksums, a change of the finished file is like one in memory before its checksum. */
    @Test
    void exportWhoseIndexHidesARowFailsItsVerification() throws IOException, RocksDBException {
        try (Options options = createOptionsWithoutChecksums();
                TableWriter export = new TableWriter(options)) {
            for (int index = 1; index <= 9; index++) {
                export.addRow(("row-" + index).getBytes(ISO_8859_1), ByteBuffer.allocate(1_500));
            }
            assertThat(export.finish(0, null).failed()).isFalse();
            RowDigest expectedRows = Objects.requireNonNull(export.digestRows());

            // Each block has three rows, and stores only its first key whole. So only the index has this one.
            Path path = export.file.getPath();
            String contents = Files.readString(path, ISO_8859_1);
            assertThat(contents).containsOnlyOnce("row-6");
            Files.writeString(path, contents.replace("row-6", "row-4"), ISO_8859_1);

            assertThat(export.verifyRows(expectedRows)).isNull();
        }
    }

    private static Options createOptionsWithoutChecksums() {
        return new Options()
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setNoBlockCache(true)
                        .setChecksumType(ChecksumType.kNoChecksum)
                        .setIndexType(IndexType.kTwoLevelIndexSearch));
    }
}
