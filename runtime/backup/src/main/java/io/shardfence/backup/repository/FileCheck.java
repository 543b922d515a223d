package io.shardfence.backup.repository;

import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.api.backup.RowCounter;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.BackupPart;
import io.shardfence.protocol.wire.BackupRun;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.BlobSpan;
import io.shardfence.protocol.wire.BlockIndex;
import io.shardfence.protocol.wire.PartSummary;
import io.shardfence.protocol.wire.RowList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Checks the files of some layers. */
public final class FileCheck {
    private static final int READ_BYTES = 8 << 20;

    /** The check of a part is two small requests, so its thread mostly waits. */
    private static final int CHECK_THREAD_COUNT = 64;

    private FileCheck() {}

    /** Throws an {@link io.shardfence.api.admin.AdminException} that names a missing or truncated file. Reads no rows. */
    public static void checkLayers(Repository repository, List<BlobReference> layers)
            throws IOException, InterruptedException {
        for (BlobReference layer : layers) {
            checkParts(repository, listParts(repository, List.of(layer)));
        }
    }

    /** Each part has only the first of its chunk ranges, because those of all layers can take gigabytes. */
    static List<PartSummary> listParts(Repository repository, List<BlobReference> layers) throws IOException {
        return listShare(repository, layers, 0, 1);
    }

    /** Returns what {@link #selectShare} selects of {@link #listParts}, but holds only one whole layer at a time. */
    static List<PartSummary> listShare(Repository repository, List<BlobReference> layers, int index, int shareCount)
            throws IOException {
        List<PartSummary> parts = new ArrayList<>();
        int partIndex = 0;
        for (BlobReference layer : layers) {
            for (PartSummary part : Layers.readLayer(repository, layer).getPartsList()) {
                if (partIndex++ % shareCount == index) {
                    parts.add(part.toBuilder()
                            .clearChunks()
                            .addAllChunks(part.getChunksList().subList(0, Math.min(1, part.getChunksCount())))
                            .build());
                }
            }
        }
        return parts;
    }

    /** As {@link #checkLayers}. Returns those of {@code parts} in which an earlier read has found a corrupt file. */
    static List<PartSummary> checkParts(Repository repository, List<PartSummary> parts)
            throws IOException, InterruptedException {
        return ParallelTasks.runTasks(
                        parts,
                        CHECK_THREAD_COUNT,
                        part -> checkPart(repository, part.getPart())
                                ? Optional.of(part)
                                : Optional.<PartSummary>empty())
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    /** Reads every block of a part, and throws an {@link io.shardfence.api.admin.AdminException} that names a damaged file. */
    static void readPart(Repository repository, PartSummary summary, RowCounter counter)
            throws IOException, InterruptedException {
        for (BackupRun run :
                repository.readBlob(summary.getPart(), BackupPart.parser()).getRunsList()) {
            for (BlobSpan file : run.getFilesList()) {
                readFile(repository, file.getBlob(), counter);
            }
        }
    }

    /** A request to S3 costs as much time as a megabyte, so consecutive blocks share one, and those of a small file that of its index. */
    private static void readFile(Repository repository, BlobReference index, RowCounter counter)
            throws IOException, InterruptedException {
        BlobReader blobs = repository.getBlobReader();
        long fileSize = FileBuffer.getFileSize(index);
        long windowOffset = fileSize <= READ_BYTES ? 0 : index.getOffset();
        byte[] window = blobs.readBytes(index.getFile(), windowOffset, (int) (fileSize - windowOffset));
        for (BlobSpan span : blobs.decodeBlob(index, window, windowOffset, BlockIndex.parser())
                .getBlocksList()) {
            BlobReference block =
                    span.getBlob().toBuilder().setFile(index.getFile()).build();
            if (Thread.interrupted()) {
                throw new InterruptedException();
            } else if (block.getOffset() < windowOffset
                    || block.getOffset() + block.getLength() > windowOffset + window.length) {
                windowOffset = block.getOffset();
                window = blobs.readBytes(index.getFile(), windowOffset, (int)
                        Math.max(block.getLength(), Math.min(READ_BYTES, index.getOffset() - windowOffset)));
            }
            blobs.decodeBlob(block, window, windowOffset, RowList.parser())
                    .getRowsList()
                    .forEach(row -> {
                        blobs.checkRow(index.getFile(), Positions.hashKey(row.getKey()), row);
                        counter.acceptRow(row.getKey(), row.getValue());
                    });
        }
    }

    /** Two layers name the same parts exactly if they lie in the same directory. */
    static Set<String> listDirectories(List<BlobReference> layers) {
        return layers.stream().map(FileCheck::getDirectory).collect(Collectors.toSet());
    }

    /** Returns the share {@code index} of {@code shareCount} disjoint ones. */
    static List<PartSummary> selectShare(List<PartSummary> parts, int index, int shareCount) {
        return IntStream.iterate(index, partIndex -> partIndex < parts.size(), partIndex -> partIndex + shareCount)
                .mapToObj(parts::get)
                .toList();
    }

    static String getDirectory(BlobReference reference) {
        return reference.getFile().substring(0, reference.getFile().lastIndexOf('/'));
    }

    /** Returns whether the part has a record of damage. */
    private static boolean checkPart(Repository repository, BlobReference reference) throws IOException {
        BackupPart part = repository.readBlob(reference, BackupPart.parser());
        Map<String, Long> sizes = repository.store.listAvailableFiles(getDirectory(reference));
        for (BackupRun run : part.getRunsList()) {
            for (BlobSpan file : run.getFilesList()) {
                Long size = sizes.get(file.getBlob().getFile());
                long expectedSize = FileBuffer.getFileSize(file.getBlob());
                if (size == null && repository.store.readRange(file.getBlob().getFile(), 0, 1) != null) {
                    throw new IOException("backup file " + file.getBlob().getFile() + " exists, but was not listed");
                } else if (size == null || size != expectedSize) {
                    throw Repository.createDamage(
                            file.getBlob().getFile(),
                            size == null ? "is missing" : "has " + size + " bytes instead of " + expectedSize);
                }
            }
        }
        return sizes.containsKey(VerificationRecords.getDamageFile(reference.getFile()));
    }
}
