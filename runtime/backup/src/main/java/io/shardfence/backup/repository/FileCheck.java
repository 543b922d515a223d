package io.shardfence.backup.repository;

import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.protocol.wire.BackupLayer;
import io.shardfence.protocol.wire.BackupPart;
import io.shardfence.protocol.wire.BackupRun;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.BlobSpan;
import io.shardfence.protocol.wire.BlockIndex;
import io.shardfence.protocol.wire.RowList;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Checks the files of some layers. */
public final class FileCheck {
    private FileCheck() {}

    /** Throws an {@link io.shardfence.api.admin.AdminException} that names a missing or truncated file. Reads no rows. */
    public static void checkLayers(Repository repository, List<BlobReference> layers)
            throws IOException, InterruptedException {
        for (BlobReference layer : layers) {
            ParallelTasks.runTasks(
                    repository.readBlob(layer, BackupLayer.parser()).getPartsList(), summary -> {
                        checkPart(repository, summary.getPart());
                        return summary;
                    });
        }
    }

    /** Reads every block of {@code layer}, and throws an {@link io.shardfence.api.admin.AdminException} that names a damaged file. */
    static void checkBlocks(Repository repository, BlobReference layer) throws IOException, InterruptedException {
        List<BlobSpan> files = ParallelTasks.runTasks(
                        repository.readBlob(layer, BackupLayer.parser()).getPartsList(),
                        summary -> repository.readBlob(summary.getPart(), BackupPart.parser()))
                .stream()
                .flatMap(part -> part.getRunsList().stream())
                .flatMap(run -> run.getFilesList().stream())
                .toList();
        ParallelTasks.runTasks(files, file -> {
            for (BlobSpan block :
                    repository.readBlob(file.getBlob(), BlockIndex.parser()).getBlocksList()) {
                repository.readBlob(
                        block.getBlob().toBuilder()
                                .setFile(file.getBlob().getFile())
                                .build(),
                        RowList.parser());
            }
            return file;
        });
    }

    private static void checkPart(Repository repository, BlobReference reference) throws IOException {
        BackupPart part = repository.readBlob(reference, BackupPart.parser());
        Map<String, Long> sizes = repository.store.listAvailableFiles(
                reference.getFile().substring(0, reference.getFile().lastIndexOf('/')));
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
    }
}
